# A killed restore left a database without its log

**How it showed.** An independent test of restores, by a model, found this. A restore of a database with 50 saved rows over one with 80 was killed at each of its renames. After most of them a program found one row, and no error.

**Cause.** The old log left, and the new one came, while a database had the name.

**Fix.** A placeholder has the database's name while its parts change, also while a killed restore is taken back. See [the design](../swapping-databases.md).

**Cost.** A program that opens the database during the swap, or after a kill, fails until the restore has ended. A target without symlinks keeps the old order.

**Test.** `after_a_kill_a_program_finds_one_whole_database_or_fails_and_harms_nothing` and the four after it, in `crates/cairn/tests/cluster/reading/databases.rs`.
