# Two running guests with one UUID and one name expired each other

**Found by** an independent test of virtual machines, by a model.

**How it showed.** They ran on two members of one host. Both were saved with exit 0 night after night, and the rules kept only one of each day.

**Cause.** They passed for one guest that migrates.

**First fix.** Each note named its QEMU's process, and a later process was refused once an earlier one was saved again. That missed the clone's first backup, a clone that was restarted before each backup, and
Cairn in a container. If both were restarted, it could refuse the real guest.

**Fix.** The rules [run apart for each place](../places-of-a-guest.md), and nothing is refused.

**Tests.** `places::two_guests_with_one_uuid_and_one_name_keep_a_history_each`, and the property in `retention/places.rs`.
