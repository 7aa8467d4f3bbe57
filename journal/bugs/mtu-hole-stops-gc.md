# A path that lost only large packets stopped collection

Scripts: `mtu-hole-stops-gc`. Found by an independent test of the known issues, by a model.

**How it showed.** `gc` failed after two minutes and freed nothing, while `status` was healthy. Every attempt took the
same nodes.

**Cause.** The probe between workers fitted into one small packet.

**Fix.** It carries 32 KiB, so the round leaves that pair out. Each run costs every node that much for each other node.

**Test.** `collection::waits::a_round_goes_round_a_path_that_loses_only_large_messages`. Without the fix the simulated
round still ends, but doesn't notice the path. Only the script shows the failure itself.
