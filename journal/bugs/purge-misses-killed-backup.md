# A purge left the uploads of a killed backup, and exited with 0

Scripts: `purge-misses-killed-backup`. Found by an independent test of the core, by a model.

**How it showed.** A backup was killed while it uploaded a secret. `gc --purge` waited out its lease and reported
nothing deferred, and another host could still find the chunks.

**Cause.** The round spared the backup as open, and never looked at it again.

**Fix.** A purge first waits up to a lease for pending salvage. At its end it counts as deferred what it spared of
backups that turned out to have crashed, and then runs another round. What still stays gives exit code 3. A purge that
defers packs for another reason now also runs a second round.

**Test.** `collection::erasure::a_purge_erases_what_a_backup_that_has_just_been_killed_had_stored`.

Going by `backups_evicted`, as the report advised, would miss a backup whose lease ran out before the drain's patience
did.
