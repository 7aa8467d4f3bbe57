# One hung read stopped a disk under `healthy`

Scripts: `hung-read-stops-disk-under-healthy`. Found by an independent test of the nodes and their disks, by a model.

**How it showed.** The scrub's read of one volume hung. The disk stayed `up` and the cluster `healthy`, but with two
other nodes down a restore that needed nothing from that volume hung.

**Cause.** The read kept its turn, so the schedule stopped all other work. The probe takes no turn and touches no
volume, so it saw no silence.

**Fix.** The shelf knows which reads are under way. A look at which the oldest is still the same, and no shard was
stored, counts as a silence. So after 20 s the disk shows as failed and no request waits for it, and after 4 minutes its
shards are rebuilt. It returns when the read does.

**Test.** `a_disk_is_out_of_service_while_one_read_hangs_but_not_while_many_are_slow`. The simulator can't hang a single
read, so the test holds a read's entry open, and only the script hangs a real one.

**Cost.** One hung read takes the whole disk out of service. Giving up only that read was considered and dropped: each
one ties up a thread for good.
