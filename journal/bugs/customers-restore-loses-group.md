# A customer's restore shut the web server out

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** A file with the mode 640 and the web server's group came back as 600 with the customer's group, and the task was `done`. Restores and undos also cleared the set-gid bit of such folders, the home included.

**Cause.** A user can give only their own groups, and the kernel clears the bit when someone outside the group sets any mode.

**Fix.** A folder's mode isn't set if it is right, and such a folder goes into the undo point's archive only if it will be removed. The task names each owner or group that it couldn't give, and is `incomplete`. **To give them is still open.** The worker can't simply join those groups, since the customer could take them from the tar that it runs.

**Test.** `the_web_servers_group_is_kept_or_its_loss_is_named`, and the expected failure `customers-restore-loses-group`.
