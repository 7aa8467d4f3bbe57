# A rebuild of the index during an outage gave up the sound chunks of a rejected pack

Found by a model, reading the code.

**How it showed.** In the simulation, a segment was rebuilt while the node of a rejected pack was down. The pack's entries
never came back, so its sound chunks could no longer be restored.

**Cause.** A rebuild waits for no lost pack, since one that is found gets its entries back. A rejected one is never found.

**Fix.** It waits for the nodes of a rejected pack as for those of a sound one.

**Test.** `damage::a_rebuild_waits_for_the_nodes_of_a_rejected_pack`, in the index.

A read error in any other pack only marks it lost, which is undone. One in a rejected pack's header still omits it for good:
waiting for that could keep the whole index from being rebuilt.
