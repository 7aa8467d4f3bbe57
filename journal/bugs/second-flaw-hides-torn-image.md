# Restores guessed whether a snapshot had left a torn file unnamed

**Found by** an independent test of the fix for unnamed torn files, by a model.

**How it showed.** A torn image that also lacked its backing file, among 600 unreadable files, replaced the sound image with exit 0 (`second-flaw-hides-torn-image`).
Three kinds of snapshot with nothing unnamed and torn replaced no file, which no release did:

- one of an earlier release, which counted a file with two flaws twice (`one-image-in-old-snapshot-stops-restore`),
- the excerpt that a folder's operator gets (`neighbours-unreadable-files-stop-restore`),
- one whose named flaws had been erased (`erasure-of-unreadable-files-stops-restore`).

**Cause.** A file's later flaw overwrote its earlier one, so the image no longer went first. And the reader inferred from the count and the list of flaws whether a bad copy was unnamed, though excerpts and erasures change both.

**Fix.** No flaw overwrites a bad copy. Where the backup cuts the list, it records in `has_unnamed_bad_copies` whether it has cut one off. Excerpts and erasures carry that over, and readers ask nothing else.

**Cost.** A snapshot from before level 8 lacks the fact, and restores as it did in its release: with a warning of unnamed flaws, and no guard for them. The fact doesn't say where the files are, so it holds for every folder, and outlasts their erasure.

**Tests.** `no_other_flaw_of_a_file_hides_that_it_is_torn` and `a_folders_operator_is_held_back_only_by_unnamed_bad_copies`.
