# A watch that had ended vouched for a new folder

**How it showed.** A burst of changes filled inotify's queue, and two folders were removed and made again before it was read. A file that then moved between those was left out with exit 0, also by 0.4.0. An independent test, by a model, found it.

**Cause.** Watches were looked up by device and inode, and ext4 gave the new folders the old inodes. The events that ended the old watches were lost. So the new folders counted as watched, and their silence as proof that no name had left them.

**Fix.** Each visit asks the kernel for the folder's watch, which costs one call. Another number means a new watch, which vouches for nothing before it.
Also, once any folder has gone without a watch, a folder's removal makes its sweep unsound, since a file may have left it unseen.

**Test.** `departures::a_watch_that_ended_while_the_queue_was_full_vouches_for_nothing`.
