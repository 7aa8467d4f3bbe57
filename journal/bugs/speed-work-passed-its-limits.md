# The speed work passed the limits on memory, scratch space and open files

**Found by** an independent test of that work, by a model, and by a full run of the tests. None of these was released.

| How it showed | Cause | Fix |
|---|---|---|
| With scratch space for two guests, 2 of 8 were saved | The [third lane's](../three-lanes.md) guest failed at once, and that lane then took and failed each guest that waited | Two guests are read at a time again |
| Under a limit of 192 MiB with slow nodes, a job of guests aborted in 4 of 10 runs. On many machines it peaked at up to 263 MiB | A third lane's buffers, whatever the limit | The same |
| With slow nodes, a restore on two cores took 244 MiB, and one on a single core failed `one_core_stays_within_the_least_memory_that_the_manual_asks_for` | A loan takes about twice its size | A loan is charged twice, and one core borrows nothing |
| With 30 nodes and 64 open files, a restore couldn't open its target | It connected to every node in advance | Early connections take at most an eighth of the limit |

**Cost.** The third lane's gain is gone, and a restore has half as much in flight beyond its own window.

**Tests.** `early_connections_take_only_a_share_of_the_open_files`, and the bound in `a_long_read_borrows_memory_for_more_packs...`, which fell by 32 MiB. The tests of the lanes count two again.
