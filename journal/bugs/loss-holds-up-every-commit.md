# The loss of a pack that collection wrote holds up every commit

Open. It was on the list of known bugs (W5).

**How it shows.** `losses::a_snapshot_relies_on_wherever_collection_has_left_its_chunks` shows that such a loss leaves a
snapshot unassessed, and `a_host_that_may_be_hit_waits_for_the_verdict_and_starts_over_only_if_it_is` that its host's
commit then waits. A backup of files waits for ten leases at most, and then makes another pass. An assessment that is
interrupted starts over.

**Why it stays.** Collection moves chunks without knowing whose they are, so any snapshot may need that pack. Committing
sooner could confirm a backup that doesn't restore. The bound that each host has from level 4 doesn't help, since it covers those packs too.
Nor does noting whose chunks a pack holds, as other hosts reuse them. Only a mark, or the host's own pass, can tell. No fix was built.

**Why it has no script.** The wait ends with the assessment, whose length grows with the snapshots to be marked. On a cluster that a script can fill in minutes, we expect
only a stopwatch to tell it from an ordinary commit, and no script asserts a speed. None was tried. The two tests above show the wait.
