# The loss of every SSD undid revocations

Found by an independent test of the known bugs, by a model.

**How it showed.** A lone node lost `data/`. After the recovery, a credential that had been revoked long before read its files again.

**Cause.** The note of the hosts lay only in `data/`.

**Fix.** Each working disk has a copy of it, as of the note of forgotten snapshots, and a disk that enters service gets both at once. The newest copy counts. It costs each disk a write for each change of the hosts.

**Test.** `revocations_rights_the_mirrors_schedule_and_usage_outlast_the_only_ssd`.
