# A damaged shard wasn't rebuilt on a disk without room for a second

**Cause.** A rebuilt shard is appended, and the damaged one goes only afterwards.

**Fix.** If no disk has room, the shard is written over the damaged one. The bytes are the same but for the damage, so a crash in that write spoils no sound block. Removing the damaged shard first
was rejected: its sound blocks may yet be needed, and the room doesn't always come back. A file system that copies on write still needs the room.

**Test.** `a_damaged_shard_is_mended_though_its_disk_has_no_room_for_a_second`.
