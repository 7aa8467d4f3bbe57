# A purge passed beside a killed backup's uploads

**Found** by an independent test of collection, by a model.

**How it showed.** A backup was killed just before `gc --purge`. The leader changed, and finished the round before the command asked again. The command exited 0, and the backup's chunks stayed.

**Cause.** A purge counts the uploads that its round has spared, and runs another round for them. Whether to count went by the options of the job that finished the round, which was no purge.

**Fix.** A job that finishes another's purge counts them too.

**Test.** The simulation's `a_purge_whose_round_another_job_has_finished_still_hears_of_a_killed_backups_uploads`.
