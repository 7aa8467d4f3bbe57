# A guest's second pass deadlocked its job

**Found** by an independent test, before any release had it.

**How it showed.** Under `--max-backups 1`, a job of guests hung after its hypervisor had been silent for a lease. It kept the cluster's only place.

**Cause.** A first pass took its lane and then its place in the cluster. A second pass took them in the other order.

**Fix.** Every pass waits for its lane before it asks for a place.

**Test.** `a_guest_whose_pass_is_made_again_waits_for_its_lane_without_a_place`.
