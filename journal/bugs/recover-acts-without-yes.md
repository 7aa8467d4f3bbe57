# recover-acts-without-yes

Found by an independent test of the operator's tools, by a model.

**How it showed.** A plain `cairn recover` ended a recovery that was under way, and allowed deletion.

**Cause.** Resuming came before the question.

**Fix.** It asks there too.

**Cost.** Scripts that resume a recovery must add `--yes`.

**Test.** `recovery::snapshots_hosts_and_deduplication_survive_the_loss_of_the_majority`. It needs a debug build's hooks, so only
the script was seen to fail on 0.3.0.
