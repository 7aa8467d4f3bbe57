# After a restart, `status` leaves out a disk that is still leaving

Scripts: `restart-hides-leaving-disk`. Found by an independent test of disks, by a model.

**How it showed.** While the node loaded its listed disks, the leaving one was not shown. A script that waited for it to
vanish took it out, and a cluster of one node lost eight packs.

**Cause.** `Disks::open` reports its disks before `find_leaving` has run.

**Fix.** None was tried yet.

**Test.** The script.

Open.
