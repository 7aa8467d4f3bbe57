# One read that hung kept the whole backup from being saved

Scripts: `one-hung-read-blocks-whole-backup`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** A share answered everything but the read of one file. After 240 s there was no snapshot and no word.

**Cause.** A stalled pass only probed the mount, which answered.

**Fix.** `source/src/mounts/calls.rs` notes which file each thread is asking a server about. After 90 s in one call the
backup makes another pass, which names that file. Passes are limited, so after three the mount is left out too. A recall
from tape that takes longer than 90 s now gives exit 3.

**Test.** `files_whose_reads_hang_are_named_and_after_three_passes_their_mount_is` in
`host/backup/src/tests/mounting.rs`.

Opening, `stat`, listing and reading are timed. `close` and `readlink` aren't.
