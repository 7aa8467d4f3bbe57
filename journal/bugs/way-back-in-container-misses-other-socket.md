# In a container, the way back for MariaDB ran under a live server

**Found by** an independent test of the recipes, by a model.

**How it showed.** The block couldn't see the server's process, and the socket wasn't Debian's. It moved the live files aside and exited 0.

**Cause.** Both checks looked for signs of a server, and neither at the files.

**Fix.** The block asks for a read lock on Aria's control file and InnoDB's system tablespace, in each folder that it changes and in the unpacked copy. A server holds write locks on them, which show from any namespace. `flock` can't see those, and `/proc/locks` hides other namespaces' processes, so it uses Perl, on which Debian's server depends. The earlier checks stay for a server whose files were deleted under it.

**Cost.** The block needs Perl. A server is still missed if its files are deleted, its process is hidden and its socket is elsewhere, but its commits are then lost anyway.

**Test.** `the_way_back_refuses_a_live_server_whose_process_it_cannot_see`, which covers the ping too.
