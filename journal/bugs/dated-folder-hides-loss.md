# Folders with dates in their names hid each other's loss

Found by an independent test of restores and retention, by a model. Of `photos/2019-07-14` and `photos/2020-08-02` one was emptied or
unmounted, with no warning and no hold.

**Cause.** All parts whose names differed only in a date were added up, so that a wildcard could drop last week's dump.

**Fix.** Each part is judged alone. Only one that is no longer named may be replaced, by parts with a later date of the last 35 days. A
mount is replaced only by one that is new that night.

**Test.** `folders_and_mounts_with_old_dates_in_their_names_are_judged_apart` in `host/series/src/tests/losing.rs`.
