# An import on another machine took that machine's history

**Found by** an independent test of imports, by a model.

**How it showed.** Two servers shared a restic repository. Run on one with the other's credential and `--machine`, the guide's script imported the wrong server's files, and exited 0.

**Cause.** The scripts for restic chose by `hostname`, whatever `--machine` said. The one for borg took every host's archives.

**Fix.** All scripts choose by `old_host`. It defaults to this machine's name, and must be set if `--machine` or `CAIRN_MACHINE` is.

**Cost.** A host that was renamed needs a run for each name.

**Test.** `migrating::an_import_takes_no_other_machines_snapshots`.
