# `index dump` gave up after nine seconds of an outage

Found by an independent check of the promises, by a model.

**How it showed.** With more nodes down than the parity, it exited 1 where every other reader waited and succeeded.

**Cause.** It made ten attempts, whatever the error.

**Fix.** An outage uses up no attempts, and is waited out for the five minutes that other commands have.

**Test.** `consolidation::a_dump_waits_out_an_outage_of_more_nodes_than_the_parity`.
