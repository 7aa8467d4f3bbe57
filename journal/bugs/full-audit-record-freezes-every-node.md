# A full audit record froze every node at each expiry

**Found by** an independent test of the limits, by a model.

**How it showed.** Each expiry adds an event for each host, so the record of 2,000 hosts is full after about a month. From then on, expiring one snapshot of each of 5,000 hosts took every node 30 to 40 s in one commit.
Backups and `status` that began meanwhile failed with "can't reach the cluster".

**Cause.** For each event that had to go, the ledger walked all trails twice to find the largest, and that trail twice to count its reads. So one command cost hosts times events.

**Fix.** `audit_room.rs` keeps the trails sorted by size, and the places of each trail's reads. Neither is stored. Both are made when the record first has to drop an event, and so the state and its digest are unchanged.

A count of the reads alone was the first idea. It would have left two walks: over all hosts' trails, and past a trail's old deeds to its oldest read.

**Tests.** `an_event_costs_the_same_however_many_trails_and_events_a_full_record_has` counts the looks at two sizes. `a_full_record_drops_what_the_releases_dropped` compares random histories with the released rule at each level.
