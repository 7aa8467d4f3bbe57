# An ordered restore replaced files that it had not saved

**Found by** an independent test of orders, by a model, before their release.

**How it showed.** A file had grown past the job's limit, or its folder had got a marker. The first save left it out, and the restore replaced it.

**Cause.** Only patterns and flaws were checked.

**Fix.** A guard refuses each such file, by name.

**Test.** `a_restore_replaces_nothing_unsaved_and_follows_no_new_link_above_its_job`.
