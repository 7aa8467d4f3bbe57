# Silent index servers made hosts depose every leader

**Found by** [the window on 86 machines](../the-window-of-0.8.0.md#before), with one of five racks frozen at its peak.

**How it showed.** The leader changed every 3 to 8 s for about three minutes, in which 177 hosts stored almost nothing. Customers' restores took five minutes. Nothing was lost.

**Cause.** Profiles of the voters and of a host showed three things together.

1. Both servers of one range of the index lay in the frozen rack. Their choice evened out the nodes' shares, and looked at domains only to break a tie.
2. Each waiting lookup fetched the map for itself, to learn of a stand-in and to time the leader. It gave up after 0.3 or 1 s, and asked again. So did failed reads and checks of parity. A host has hundreds of those.
3. A host that had lost one leader signed every request for a minute, in case it had to be passed on, and checking signatures took a quarter of the leader's time. Its heartbeats came late, and the next leader got the same flood.

A slow leader also counts as overload, for which lookups wait five minutes. So the flood kept itself going.

**Fix.** A client has one fetch of the map under way, and one waiting, which all who ask meanwhile share. Each caller still gets a map that the leader had after it asked. One lookup times the leader for all.
A range's two servers now lie in different domains whenever even shares allow. The ranges are also split from a million entries each until nearly every node has one, since a fleet's lookups don't wait for its index to grow.

**Cost.** A fetch that meets another takes up to two round trips. A cluster whose servers were chosen earlier keeps them until a node joins or leaves, or its ranges are split.

**Tests.** `lookups_that_wait_for_silent_servers_ask_the_leader_no_more_than_one_would` and `all_who_want_the_map_at_once_share_a_fetch_that_began_after_they_asked` in `cairn-index`, and `no_rack_has_both_servers_of_a_range...` in `cairn-ledger`.
