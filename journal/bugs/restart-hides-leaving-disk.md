# After a restart, `status` leaves out a disk that is still leaving

Scripts: `restart-hides-leaving-disk`. Found by an independent test of disks, by a model.

**How it showed.** While the node loaded its listed disks, the leaving one was not shown. A script that waited for it to
vanish took it out, and a cluster of one node lost eight packs.

**Cause.** `Disks::open` reports its disks before `find_leaving` has run.

**Fix.** A node reads its notes of the disks, and enters them all, before it loads or reports any. Only the loads still
go in turn. One note that couldn't be read used to hide every leaving disk until the next start. Now it hides no other,
and is read again. That part has no test of its own.

**Test.** In the simulation, `health::disks::a_node_that_starts_never_shows_its_disks_without_the_one_that_is_leaving`.

A node that is down, or has yet to read its notes, lists no disks at all. The manual now says so.
