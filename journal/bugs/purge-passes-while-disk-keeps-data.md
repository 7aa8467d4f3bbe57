# A purge passed while a disk kept the data

**Found by** an independent test of the nodes and their disks, by a model.

**How it showed.** One disk of a node that stayed up had turned read-only. `gc --purge` exited 0, and that disk kept whole copies of the purged packs.

**Cause.** A sweep passes over the disks that are out of service, and the node confirmed it all the same.

**Fix.** A node confirms no sweep while it has such a disk, and names the disk. `gc` repeats that, and a purge exits 3.

**Test.** `no_sweep_is_confirmed_while_a_disk_that_is_out_of_service_may_keep_shards`.

That also counted a dead disk which the admin had taken out of the settings. It stays `leaving` while a pack is lost, since it may have that pack's last shard, so every purge exited 3.
Such a disk no longer counts (`a_disk_that_stays_for_a_lost_pack_after_it_was_taken_out_holds_up_no_sweep`).
