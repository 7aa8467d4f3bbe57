# Upgrading a node fails a push that is under way

Scripts: `upgrade-fails-running-push`. Found by an independent test of upgrades, by a model.

**How it showed.** A leader of 0.3.0 was pushing when a worker restarted on this release. The push exited 1 with "two
builds of Cairn disagree". The next one worked.

**Cause.** All five methods of the push's job were renamed, where only `enlist` needed it.

**Fix.** None was tried yet.

**Test.** The script.

Open.
