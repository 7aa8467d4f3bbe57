# paused-restore-loses-snapshot

Found by an independent test of clients' records, by a model.

**How it showed.** A reader was paused for over a lease while its snapshot was forgotten. It couldn't pin it again, and a
collection took its data.

**Cause.** Only a listed snapshot could be pinned.

**Fix.** From level 4 the command `ReadOn` pins a snapshot in the trash. Letting `Open` do so was ruled out: `restore` with a
whole id would then read forgotten snapshots.

**Cost.** A snapshot that has left the trash by then is still not kept.

**Test.** `fourth::only_a_reader_that_reads_on_may_pin_what_is_in_the_trash`.
