# A host can push its good snapshots out of `--keep-last`

Open.

Scripts: `host-pushes-out-own-snapshots`. Found by an independent test of the known issues, by a model.

**How it showed.** A host overwrote its files with noise and backed up five times. `--keep-last 5` expired all five good
snapshots, with no flag.

**Cause.** The rule does what it says, and nodes have no keys to tell noise from data.

**Fix.** None. These were weighed, and none was built. Five backups that share nothing with their parents are just what
a job of compressed dumps makes, so a hold on such a change would keep those for ever, and a hostile host could change a
little at a time. The host's own comparison can't be believed. A least age for expiry only adds to the grace period. The
expired snapshots do stay in the trash for that period, which now only the admin can shorten.

**Test.** Only the script.
