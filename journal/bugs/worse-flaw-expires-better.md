# A worse flaw expired a better snapshot

Found by an independent test of restores, retention and jobs, by a model. Two scripts show it: `worse-flaw-expires-better` and
`failing-dump-loses-last-copy`. In a job that has a flaw every night, a folder became unreadable or another dump began to fail, and its last
copy expired.

**Cause.** Expiry took all flawed snapshots for equals, and only a fall of a whole named path to a quarter was a loss.

**Fix.** A path that the parent had and a flaw has kept out is a loss by itself. Each of several dumps is a part. A host follows only the
flaws that it lists, so nodes again keep a flawed snapshot while all later ones are flawed and under half its size.

**Cost.** A dump that leaves a `for_each` list is a loss until it is accepted, and so is an unreadable file that is then deleted.

**Test.** `a_file_that_can_no_longer_be_read_holds_its_last_copy_until_it_is_back` in `host/series/src/tests/losing.rs`, and
`a_flawed_snapshot_of_under_half_the_size_takes_no_flawed_ones_place` in `upkeep/src/retention/holds.rs`.
