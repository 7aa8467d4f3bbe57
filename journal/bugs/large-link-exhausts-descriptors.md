# Large files that waited their turn used up the descriptors

Scripts: `large-link-exhausts-descriptors`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** While one large hard link was read, 1,500 other large files queued behind it. Under a limit of 1,024
descriptors, 500 were named as unreadable.

**Cause.** Each waiting file keeps its folder open, and the queue had no limit.

**Fix.** At most 64 wait for each device. Further ones are read at once, which costs a spinning disk some seeks.

**Test.** `few_files_wait_however_long_the_first_takes` in `host/walk/src/line.rs`.
