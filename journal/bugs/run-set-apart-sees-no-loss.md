# A run that was set apart missed an unmounted disk

Found by an independent test, by a model.

**How it showed.** While hosts wrote level 4, `cairn backup --job site /data <(dump)` exited 0 though a disk below `/data` was no longer mounted. Release 0.4.0 exited 3.

**Cause.** Below level 5 a snapshot that expires nothing is a series of its own, and a snapshot was compared only within its series.

**Fix.** Such a run of a named job is compared with the job's last, in whichever series that lies. The lone dump of a mixed job isn't: its dumps may differ in size, and each
false loss would stay in the status until it was dismissed.

**Tests.** `a_run_that_is_set_apart_still_finds_its_losses` and `a_mixed_jobs_folder_is_compared_with_itself_and_its_lone_dump_with_nothing`.
