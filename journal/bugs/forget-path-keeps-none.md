# `forget --path` kept none of the snapshots with that path

Found by an independent test of restores and retention, by a model. After a customer had left, `--keep-last 3 --path /home/bob` dropped all
five.

**Cause.** The whole series was judged, and the verdicts were filtered afterwards.

**Fix.** The matching snapshots are also judged by themselves, and what either run keeps stays. The first run is still needed, for the holds
that later snapshots ask for.

**Test.** `forgetting_by_path_keeps_as_many_snapshots_with_that_path_as_the_rules_say` in `cairn/tests/cluster/series/identity.rs`.
