# Where case is ignored, a `!` pattern let `--delete` remove what was left out

Scripts: `caseless-delete-heeds-negation`. Found by an independent test of the [fix for such targets](delete-ignores-excludes-case.md), by a model.

**How it showed.** `--exclude 'logs/*' --exclude '!*.txt'` left out `A.TXT`. The target listed it as `a.txt`, and it was deleted.

**Cause.** The exception matched the listed spelling, though not the true one.

**Fix.** On such a target, a name that the snapshot lacks stays if any excluding pattern matches it, whatever the exceptions say. They still count for the folders
above it. So some files stay that could have gone.

**Test.** `an_exception_that_may_have_missed_a_names_true_spelling_does_not_have_it_deleted`.
