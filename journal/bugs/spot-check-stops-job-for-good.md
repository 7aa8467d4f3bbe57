# Work that only double-checks kept a job from ever saving

**Found by** an independent test under faults, by a model.

**How it showed.** After 7 missed nights, none of the next 10 backups of a job with hours saved a snapshot. After the rise to level 6, none of 8 did. And twelve images in deep folders of one home made every backup open every file: 3.3 s in place of 0.3 s for 100,000 files.

**Cause.** The spot check's share grew with the time since the last snapshot. The search for images' headers opened every file while the record might lack an image. Neither resumed, and the search counted no reads.

**Fix.** [The share narrows to fit the time](../spot-checks.md#giving-way-to-the-backup), and has a stored position. A header is read when its file's turn comes, and counts in `bytes_checked`. A recorded image is followed through renames by its content. That used to go by its name, so an
image called `index.php` had every such file opened. The record takes flawed images first, and then the shortest paths.

**Still so.** An unchanged image that the record has no room for, and whose name doesn't end like an image's, is judged once in 28 days.

**Test.** `tests/stopping.rs` and `tests/spot_checks.rs` in `crates/host/backup/src`, and `images::a_spot_check_that_was_stopped_gives_way_is_named_in_the_status_and_catches_up`.
