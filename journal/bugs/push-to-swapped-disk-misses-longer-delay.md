# A push to a swapped disk missed a longer delay

**Found by** an independent test of the fixes for the mirror, by a model.

**How it showed.** Disks with delays of ten years and of seconds took turns at one address. During a push to the second, the admin set ten years, to save a snapshot that only that disk had. The push dropped it, with exit 0. A push to a swapped disk that failed also forgot its `--delay`.

**Cause.** Until just before the commit, the ledger's record of the address was the other disk's. So a command that set the delay compared it with the wrong one, and changed nothing.

**Fix.** A mirror that has had a push takes the address before its delay is settled, and the ledger changes the id and the delay in one step. From then on it is an ordinary push, with no second place for its delay.
Comparing the schedules again before the commit was rejected: it left the address with the wrong delay for days, and every other command with it. A second attempt also expected the other disk's number of pushes, and no longer does.

**Cost.** A push that is refused or fails has still recorded which disk is at the address. A new mirror takes the address only at its commit, since a failed first push mustn't end the guard against an unmounted folder. So if that push fails, its `--delay` must be given again.

**Test.** `a_push_to_a_swapped_disk_keeps_a_delay_that_is_set_meanwhile_though_the_other_disk_has_it` and `a_push_to_a_swapped_disk_records_its_delay_before_it_can_fail`.
