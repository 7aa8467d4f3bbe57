# A new data folder forgot known rot

Scripts: `new-ssd-forgets-rot`. Found by an independent test of the nodes and their disks, by a model.

**How it showed.** A node got a new `data/` before it had mended the rot that a check had met. The cluster said
`healthy`, and two lost nodes then lost data.

**Cause.** The note of rotten shards lay only in `data/store`, under the disk's id. Reading the code showed two more
faults: a note that couldn't be read failed the load of a sound disk, and a load that couldn't read a volume dropped
that volume's shards from the note.

**Fix.** A second copy lies on the disk itself, under a name without the id, and a load takes both. One readable copy is
enough. Noted shards that a load may have missed stay in the note.

**Test.** `gaps::known_rot_outlasts_the_stores_own_folder_and_a_volume_that_is_unreadable_for_a_while`. No test makes a
note itself unreadable.
