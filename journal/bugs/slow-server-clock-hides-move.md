# A share's wrong clock hid a move, where its times are in whole seconds

Found by an independent test of backups from shares, by a model.

**How it showed.** The server's clock was 5 s behind. A mail was delivered to a folder, the backup listed that, and in the same second another mail moved in from a folder that
wasn't yet listed. It was missing, with exit 0.

**Cause.** Whether a folder's tick was over was judged by the host's clock. Files had had a better rule for some time.

**Fix.** Where a share's folder has a coarse time, the server must also be known to have left it: it has reached every time that was seen, and has run on since. A folder that fails this in the first look is
listed again, and later looks wait for the tick. Waiting in the first look would have cost two seconds for each folder of a tree that is sorted by date.

**Cost.** A backup over SFTP takes at least two seconds: 2.2-2.3 s for 300 folders on loopback with a development build, where the release build before took 0.6-0.7.

**Test.** `displacing::a_move_within_the_second_of_a_folders_last_change_is_seen_however_wrong_the_servers_clock_is`.

**A folder that was dated ahead** of the server's clock passed for proof of that clock, and hid the move again. Now [the recheck](../recheck.md) lists every folder of a server, whatever its stamp.
The test is `rechecking::a_move_that_leaves_a_servers_folder_its_stamp_is_seen`.
