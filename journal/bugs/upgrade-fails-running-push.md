# Upgrading a node fails a push that is under way

Scripts: `upgrade-fails-running-push`. Found by an independent test of upgrades, by a model.

**How it showed.** A leader of 0.3.0 was pushing when a worker restarted on this release. The push exited 1 with "two
builds of Cairn disagree". The next one worked.

**Cause.** All five methods of the push's job were renamed, where only `enlist` needed it.

**Fix.** Only `enlist` has a new name. An upgraded worker now answers that it has lost its share, and the push tries again without it.

**Test.** `a_push_of_the_last_release_enlists_no_worker_but_can_ask_after_its_share` fixes the names. The script, which needs 0.3.0, passed too.
