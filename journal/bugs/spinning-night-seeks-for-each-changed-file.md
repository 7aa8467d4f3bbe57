# A spinning host sought each changed file twice

**Found by** the benchmark of a night, which made two to three times the seeks of 0.6.0.

**Two wrong guesses** were the scan of the inodes, and the index of names. A trace of the backup's requests, by time, showed both causes at once.
After the walk had ended, it read some 400 single blocks in no order. And it wrote one block every second.

**Causes.**

- [Noticing ransomware](../noticing-ransomware.md) opened up to 64 changed files of each home again, one after another, for their first 4 KiB. The backup had dropped their pages by then. A home seldom has more changes than that, so it was nearly every one.
- The note of [how long a backup has run](../spot-checks.md) was replaced by a rename, for which ext4 writes the new file out at once.

**Why the benchmark understated it.** It mounted the disk anew for each night, so no night was guided, as a real one is. `--nights evicted` now keeps the mount.
That run had also left `CAIRN_SETTLE_SECONDS` unset, so both programs read everything, and took 21 s and more in place of 8.

**Fix.** A file's head is judged as it passes, and the verdict is kept under a hash of the content, so it holds under any name. Only a file whose start wasn't read is opened again.
First backups judge nothing. The note is overwritten in place, at a fixed length.

| `night --history 3 --nights evicted --journal --shrink 16 --large-megabytes 0`, once each on a busy machine | Seeks | The head's seconds |
|---|---|---|
| Before; 0.6.0 in that run, with its inodes still cached | 534; 310 | 2.6; 1.0 |
| After; 0.6.0 | 322; 339 | 1.4; 1.3 |

The two changes were measured together. The note had made four writes in that trace.

**Test.** `encrypted_files_are_noticed_without_being_opened_again`, in `crates/cairn/tests/cluster/costs.rs`.
