# A bucket of the same name at another server starved the schedule

Found by an independent test of the disks and the mirror, by a model.

**How it showed.** Pushes by hand to a second server were booked for the scheduled mirror. It lacked 12 of 12 new snapshots, and `status` said none.

**Cause.** The ledger knew a mirror only by its URL.

**Fix.** If lent keys differ from the leader's own, it writes a probe with them and looks for it with its own. Another place is booked under the URL and its server. An id in the mirror would not do: a copy has the same one, and `--anew` at a namesake looks like the replacement of an emptied mirror. It costs a few requests. Nodes without keys of their own have no schedule to starve, and still book both under one URL.

**Test.** `a_push_counts_for_the_scheduled_mirror_only_if_its_keys_lead_to_that_place`.
