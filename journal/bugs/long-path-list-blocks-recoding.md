# A long list of paths kept a change of the code from ending

Scripts: `long-path-list-blocks-recoding`. Found by an independent test of the store, by a model.

**How it showed.** After a backup of 3,000 named paths and a narrower code, `Recoding` stayed, and the drain was
refused.

**Cause.** A record of over 64 KiB was stored under the wide code. Nothing rewrites a record, and only groups of copies
can be narrowed.

**Fix.** Records are always stored as copies.

**Test.** `health::reshaping::a_snapshot_with_a_long_list_of_paths_does_not_hold_up_a_narrower_code`.

Such a record from an earlier release is stored again by the leader, under a new name, and `MoveRecord` lists that. It
takes level 4. A recovery accepts a long record from a later writer than its own, and of two copies lists the later.
`health::reshaping::a_record_under_the_wide_code_moves_to_the_narrower_one_and_a_recovery_finds_it_there` shows both.
