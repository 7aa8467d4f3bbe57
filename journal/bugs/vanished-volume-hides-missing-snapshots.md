# A recovery exited 0 though a volume had vanished with its snapshots

Found by an independent test of recoveries, by a model.

**How it showed.** A node had lost its ledger and one of its volume files. The recovery listed fewer snapshots, and showed no doubt.

**Cause.** A disk noted only whether it had any shards at all.

**Fix.** Each volume has an empty file beside it, which Cairn removes just before the volume. One that is alone at a start counts like a lost journal, until repair has found nothing missing. A list of the volumes in the disk's note would lag behind collection and raise false alarms, and couldn't be rewritten on a full disk.

A volume or journal that has only been cut short still goes unnoticed, and so does a volume that is deleted with that file.

**Test.** `a_recovery_doubts_its_list_if_one_of_a_disks_volumes_has_vanished` in the simulation.
