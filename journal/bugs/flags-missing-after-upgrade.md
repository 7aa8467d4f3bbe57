# Unchanged files never got their flags after the rise to level 3

Found by an independent test of the known bugs of hosts, by a model. A host that was upgraded before the last one restored `+d` files
without it.

**Cause.** Stamps from level 2 vouched for entries without flags.

**Fix.** No stamp counts across that rise.

**Cost.** One more full reading for a host that comes from level 2.

**Test.** `every_file_is_read_once_when_the_level_lets_flags_be_saved` in `host/backup/src/tests/trusting.rs`.
