# Clones whose backups overlapped were never noticed

**Found by** an independent test, by a model.

**How it showed.** Two members saved guests with one UUID and one name at the same time for six nights. No backup warned, and `vm restore` gave the other clone's disk with exit 0.

**Cause.** Comebacks were counted along the chain of parents. Both of a night's backups had the same parent, so one place stayed at 0, and the other got 1 each night.

**Fix.** A place carries on from its own count if the parent's backup never saw its last snapshot. `latest` doubts a snapshot if the other place alternates and their backups overlapped. See [the design](../places-of-a-guest.md#latest).

**Test.** `places::clones_whose_backups_overlap_each_night_are_noticed`.
