# Hosts' reads pushed an operator's deeds out of the audit record

Scripts: `hosts-reads-push-out-operators-deeds`. Found by an independent test of guards against bad input, by a model.

**How it showed.** Once hosts had filled the record, an operator's only command forgot 150 snapshots, and the record
showed 103.

**Cause.** Every actor got an equal share, and hosts are many.

**Fix.** From level 4, the largest of three groups makes room: people, hosts or the cluster. Each is sure of a third of
the record.

**Test.** `a_flood_pushes_out_only_its_own_events` in `audit.rs`, which shows both levels.
