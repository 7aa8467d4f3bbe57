# The loss of a pack that collection wrote holds up every commit

Open. It was on the list of known bugs (W5).

**How it shows.** `losses::a_snapshot_relies_on_wherever_collection_has_left_its_chunks` shows that such a loss leaves a
snapshot unassessed, and `a_host_that_may_be_hit_waits_for_the_verdict_and_starts_over_only_if_it_is` that its host's
commit then waits. A backup of files waits for ten leases at most, and then makes another pass. An assessment that is
interrupted starts over.

**Why it stays.** Collection moves chunks without knowing whose they are, so any snapshot may need that pack. Committing
sooner could confirm a backup that doesn't restore. The bound that each host has from level 4 doesn't help, since it covers those packs too.
Nor does noting whose chunks a pack holds, as other hosts reuse them. Only a mark, or the host's own pass, can tell.

**What was built.** A backup of files that doesn't wait, and makes its second pass at once. In the simulation it commits while the assessment is held up. But then every host looks up all of
its parent after any such loss, hit or not, which is what [the bounds](../bounding-a-loss.md) were made to end. A stream can't make a second pass, and would still wait. It was left out.

**Test.** `losses::a_bystander_does_not_wait_after_the_loss_of_a_pack_that_collection_wrote` is expected to fail. It has no script: the wait ends with the assessment, and only
a build for tests can hold that up.
