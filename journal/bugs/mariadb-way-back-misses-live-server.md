# The guide's way back for MariaDB could run under a live server

**Found by** a review of the manual, by a model.

**How it showed.** With the server's socket in another place than Debian's, the block moved the live server's files aside and exited 0. Later commits would have landed in the folder that the guide says to delete.

**Cause.** It pinged two sockets, and took any failure for a stopped server.

**Fix.** It looks for a server's process whose working folder is the data folder, or the unpacked copy. MariaDB enters that folder as it starts, before it opens a file there or listens.

A later independent test showed that a container may be unable to see that process, so the two pings stay as well.

**Test.** `the_way_back_refuses_a_live_server_at_any_socket`.
