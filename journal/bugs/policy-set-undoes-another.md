# One `policy set` undid another

Scripts: `policy-set-undoes-another`. Found by an independent test of the core, by a model.

**How it showed.** Two commands that named different settings both exited with 0, and one setting was back at its old
value. Snapshots expired by it.

**Cause.** The command read the whole policy and wrote all of it back. Expiry, too, forgot by rules that had been
lengthened since it read them.

**Fix.** The ticket is taken before the reading, and lapses when anyone changes what is kept. The sender then reads and
decides again.

**Test.** `changes::changes_of_the_policy_that_run_at_once_all_count`.
