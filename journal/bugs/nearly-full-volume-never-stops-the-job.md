# A nearly full volume never stopped its job

**Found by** an independent test of snapshots of volumes, by a model.

**How it showed.** With under 1% of a Btrfs free, the snapshot took the rest, and the host's writes failed.

**Cause.** Such a volume counted as full already, though 1% may be many gigabytes.

**Fix.** Only one with less than 1 MiB does. That alone did not suffice, since Btrfs may take half a minute to begin freeing a removed snapshot. A job that stops for room now has it begin at once.

**Test.** `only_room_that_runs_out_during_the_job_stops_it`, in `crates/host/volumes/src/room.rs`.
