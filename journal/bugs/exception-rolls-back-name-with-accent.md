# A letter in a pattern matched that letter with an accent

**How it showed.** An independent test of restores, by a model, found this. `!www/rene*` also rolled back `www/rené`. In `restore-excludes-name-with-accent`, `*cache*` left out `dossier-caché`.

**Cause.** Each name was also tried decomposed, where `é` is `e` and a mark.

**Fix.** A restore composes the text of its patterns and each name, and matches only those.

**Test.** `a_letter_in_a_pattern_matches_no_letter_with_an_accent`, in `crates/cairn/tests/cluster/reading/sparing.rs`.
