# A move on a share went unseen

Scripts: `attribute-cache-hides-move`, `huge-share-hides-move`. Found by an independent test of the host's known bugs,
by a model.

**How it showed.** One mail moved on the server, and the backup exited 0 without it. In one case the mount cached
attributes for 60 s. In the other the share had over 1.8 million folders, and a clock that was behind.

**Cause.** The second look got the first look's stamps back from the cache. And those stamps were kept in a table, past
whose limit the host's clock judged the server's times.

**Fix.** Later looks ask the server, with `AT_STATX_FORCE_SYNC`. They compare with the stamps in the tree that the last
look built, which has no limit. That costs a request for each folder.

**Test.** `a_move_on_a_server_is_seen_through_the_mounts_cache` in `host/backup/src/tests/displacing.rs`, and
`a_servers_folder_is_compared_with_itself_and_not_with_our_clock` in `walk/moves.rs`. Only the script has that many
folders.

**Look-alikes.** Two files of equal size and times that swapped paths, on a share with no time of change, were saved as one of them twice. Now [the recheck](../recheck.md) reads such files again
if their folder has changed. The test is `rechecking::two_files_with_the_same_size_and_times_that_swap_names_are_both_saved`.

A cache inside a FUSE server, such as that of `sshfs`, is out of the kernel's reach. It still hides a move if it outlasts the backup, and [no fix can exist](../recheck.md#where-no-fix-can-exist) for that. `dev/open-bugs/cases/server-cache-hides-move` shows it.
