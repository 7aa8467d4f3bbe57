# Two jobs touched a stopped template in turns

**Found** by an independent test, by a model, before any release had it.

**How it showed.** If two jobs saved a stopped qcow2 template, its linked clones were read whole each time.

**Cause.** Each job saw the timestamp that the other's new bitmap had moved, and added a new bitmap of its own. The clones took that for a change of their backing file.

**Fix.** A stopped image whose trusted bitmap is empty goes on with that bitmap, and isn't written to. The clones are still read whole once for each job's first backup of the template.

**Test.** `two_jobs_stop_writing_to_an_image_that_nothing_else_changes`.
