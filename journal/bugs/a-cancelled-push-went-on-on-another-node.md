# A cancelled push went on if another node led it

**How it showed.** An independent test, by a model, had S3 refuse the leader's key, so that another node led the push. `cairn task cancel` exited 0 and
the task left the list, but the push then wrote its manifest.

**Cause.** The cancellation dropped only the leader's task. The other node dropped its own once nobody had asked after it for 30 seconds.

**Fix.** That node asks twice a second whether the leader's order still stands. An order lasts only as long as the leader's task, so this covers every way in which that can end.

**Test.** `a_cancelled_push_stops_although_another_node_leads_it`, in `dev/sim/tests/sim/mirror/outages.rs`.
