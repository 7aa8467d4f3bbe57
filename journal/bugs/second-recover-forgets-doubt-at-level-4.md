# At level 4 a second run of a recovery forgot that snapshots might be missing

Found by an independent test of the known bugs, by a model.

**How it showed.** The first run warned and stopped at damage. The last exited 0, with 10 of 30 snapshots missing.

**Cause.** Level 4 has no field for that doubt.

**Fix.** An empty hold, `lost-snapshots`, keeps it until the recovery ends.

**Test.** `at_level_4_the_doubt_about_missing_snapshots_lasts_until_the_recovery_ends`.
