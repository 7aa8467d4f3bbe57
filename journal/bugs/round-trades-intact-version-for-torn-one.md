# Rounds read a busy file until one reading was torn

**Found by** an independent test of hosts' backups, by a model.

**How it showed.** With a file of 200 KB that was overwritten 200 times a second, 30 of 50 backups exited 3 with "changed while it was read". With 0.6.0 it was 9.

**Cause.** Each [round](../rounds.md) read the file again, up to 20 times, and the first torn reading was final.

**Fix.** A round keeps the intact version of the same file in place of a torn one. It then counts as disturbed, so the next round or the recheck reads the file again.
Only the first look and the search can report such a file, as before there were rounds.

**Measured again** with an optimised build on a busy machine: 4 of 60 backups exited 3 on ext4, against 8 with 0.6.0. On XFS, at 500 writes a second, 8 of 40 did, against 7.
A debug build had done so in 14 of 20, probably because it reads more slowly.

**Test.** `a_round_gives_up_no_intact_version_for_a_torn_one`, in `crates/host/backup/src/tests/rounds.rs`.
