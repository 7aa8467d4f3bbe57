# The restic import lost sticky bits and the numbers of devices

**Found by** an independent test of imports, by a model.

**How it showed.** After the guide's script, a folder of mode 1777 came back as 0777, and device 1:3 as 0:0.

**Cause.** The mount of restic 0.14 shows neither.

**Fix.** The script reads from `restic restore`, which also keeps hard links. The one that mounts stays for hosts without the room, and says what it loses.

**Cost.** Each snapshot is written to the host's disk before it is read. Its files get new stamps, so all its listings are stored anew: 48 KB for 405 small files.

**Test.** `migrating::a_restic_repository_moves_in`, which now has a sticky folder and a hard link.
