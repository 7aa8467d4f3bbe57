# A fault just after a retirement made the round start over

**Found** by an independent check of a record under faults, by a model.

**How it showed.** The leader restarted between a batch's retirement and the next bookmark. The round logged that a pack was lost, and marked the whole store again.

**Cause.** Two victims shared a chunk, so the batch relied on one of them. The resumed batch no longer had it as a victim, and took it for a survivor that had gone.

**Fix.** A batch of which any victim is retired is over. What is left of it goes into the next, with a new plan.

**Not chosen.** Dropping the retired packs from those that are relied on. Another collector may have retired one, relying on a victim of this batch.

**Test.** The simulation's `a_fault_after_the_retirement_of_victims_that_shared_a_chunk_costs_no_new_mark`.
