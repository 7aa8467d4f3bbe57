# A rebuild of the index during an outage gave up the sound chunks of a rejected pack

Found by a model, reading the code.

**How it showed.** In the simulation, a segment was rebuilt while the node of a rejected pack was down. The pack's entries
never came back, so its sound chunks could no longer be restored. The same followed from read errors that later passed, from a pack that awaits
its rejection at level 3, and from a header that was read through wrong parity while a node was down.

**Cause.** A rebuild waits for no lost pack, since one that is found gets its entries back. A rejected one is never found. And a header that made no sense
was taken for the host's own work, so the ledger didn't even note the omission.

**Fix.** A rebuild waits for the nodes of a rejected pack as for those of a sound one. To wait out read errors too could keep the whole index from being rebuilt.
So it notes every omission, and the leader tries the headers of such packs every 10 s, and indexes those that it can read (`consolidate/rejected.rs`).
No command changes, so it works at any level. The ledger goes on calling the pack omitted, so each new leader indexes it once more, until it is retired.

**Tests.** In the index's `damage`: `a_rebuild_waits_for_the_nodes_of_a_rejected_pack`, `a_rejected_pack_that_a_rebuild_could_not_read_gets_its_entries_back`
and `a_pack_whose_header_was_read_through_wrong_parity_gets_its_entries_back`.
On the real programs, a rejected pack's header and the segments were spoilt, and the header was put right after the rebuild. A snapshot that needed only sound chunks then restored, and with 0.3.0 it didn't.
