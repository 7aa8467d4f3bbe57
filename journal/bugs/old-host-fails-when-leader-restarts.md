# Requests to the leader changed their layout

Scripts: `old-host-fails-when-leader-restarts`, `new-host-fails-on-old-leader`. Found by an independent test of
upgrades, by a model.

**How it showed.** Backups of 0.3.0 failed when an upgraded leader restarted, and an upgraded host failed on a leader of
0.3.0 from its second command on. No release had this fault.

**Cause.** The fix for `host-trades-true-ledger-for-old` put a field in the middle of `ToLeader`, whose fields go by
their place.

**Fix.** It comes last.

**Test.** `this_build_and_0_3_0_read_each_others_requests_to_the_leader`.
