# A moved guest's stale copy passed after the upgrade

**Found by** an independent test of virtual machines, by a model.

**How it showed.** One member saved the running guest with 0.5.0. Another then saved its older, stopped copy with exit 0, and that became `latest`.

**Cause.** [The check](stale-guest-passes-its-check.md) took the member and the images' times from the disks' notes, and those of 0.5.0 have neither.

**Fix.** For such a note, the snapshot's own machine and time stand in. An image that was written after that backup began is newer than what it saved.

**Cost.** A guest that is off, and that another member saved last with 0.5.0, needs `--force` once unless it has run since.

**Test.** `origin::a_copy_must_be_newer_than_a_backup_that_another_member_made_with_0_5_0`.
