# Commands gave up early while the voters' disks hung

Found by an independent test of [a fix](hung-voter-strands-its-followers.md), before its release, by a model.

**How it showed.** During a hang of 45 seconds on a lone node, new backups and restores failed after ten.

**Cause.** A node with a failed log answered with an error that looked like no answer, so the client took the addresses for wrong. The fix had made hangs such failures.

**Fix.** A node with a failed log says that it knows no leader. An only voter answers `too_few_nodes` with the cause. Both are waited out for five minutes.

**Test.** `following::a_command_that_begins_while_every_voters_disk_hangs_waits_for_them` in `cairn-ledger-service`.
