# A customer's restore shut the web server out

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A file with the mode 640 and the web server's group came back as 600 with the customer's group, and the task was `done`. Restores and undos also cleared the set-gid bit of such folders, the home included.

**Cause.** A user can give only their own groups, and the kernel clears the bit when someone outside the group sets any mode.

**Fix.** A folder's mode isn't set if it is right, and such a folder goes into the undo point's archive only if it will be removed. The task names each owner or group that it couldn't give, and is `incomplete`.

The worker can't simply join those groups: the customer could take them from the tar that it runs, and a symlink could lead it into a neighbour's site. A helper that is root would have to judge every path itself. Instead one thread of the worker joins the groups that the customer's own files had, and only sets the group and mode of files that another thread has opened. It has the customer's user id, so the kernel confines it to their files. It sets no set-id bit on a file, and never joins root's group.

**Test.** `the_web_servers_group_is_given_back_and_opens_nothing_else`.
