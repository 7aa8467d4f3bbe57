# A later restore dropped an undo point

**Found by** a test of the pages in a browser, by a model.

**How it showed.** The sixth restore of one file deleted the first one's undo point, and with it the only copy of an edit. Other accounts' restores could do the same.

**Cause.** Points made room for newer ones, by number and by size, though the page promises a week.

**Fix.** No point makes room. It goes after a week, or once its undo is `done`. Room is set aside when a task's turn comes, and a task whose point doesn't fit is refused. An account leaves at least a third of the free space to others. The cost is that a busy host refuses restores that it used to run, until `--undo-space` is raised.

**Test.** `no_undo_point_makes_room_for_another` and `accounts_that_flood_the_undo_space_leave_some_for_the_next`.

**Still so.** A few accounts can fill the space (`few-accounts-hold-undo-space`). While it is finite and no point may be dropped, some restore must be refused. Equal shares for all registered accounts would choose fairly,
but on a host with a thousand accounts each would get 5 MiB, and most restores would be refused on an idle host.
