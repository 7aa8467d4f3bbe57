# Failures that were seen once, and tried again

N5, W7, Q1 to Q3, Q5 and Q6 of the list of known bugs. A model tried each again on six real nodes on loopback, with a debug build, on a busy machine.

| Id | What was seen | The try | Result |
|---|---|---|---|
| Q5 | A node vanished after SIGSTOP and SIGCONT, with no line in any log | The node was frozen in a process group that then lost its shell | **Shown.** The kernel hangs up on such a group, and the node died of SIGHUP without a word. That this was the cause then is an inference |
| Q5 | One degraded pack between two `healthy` answers | 50 checks beside collection and frozen nodes, without drains | Not shown |
| Q1 | A listing lacked a confirmed snapshot | 3,468 listings, each judged by when it began, beside 1,269 backups, while the leader was frozen or killed 34 times | None was stale |
| Q3 | "Can't salvage a pack" | 53 backups killed beside frozen nodes | Logged twice. The message now gives the cause, and both packs had never been acknowledged |
| Q3 | "More nodes are down than the code bears" | Both runs above | Not logged |
| Q6 | Degraded packs, and a node that freed nothing, after the leader froze | The outside checker for 150 s, with ten freezes and changes of leader | No pack was degraded at the end, and every node freed its space |
| W7 | Some of 900 backups weren't seen to end | 300 at once, of 500 kB each | All ended within 7 s. Full links, which the first sight had, weren't tried |
| N5 | Sound nodes were named slow or down under load, and stayed so | The same | None was, afterwards. Nor were full links or a throttled processor tried |
| Q2 | Seed 35 lost a pack | None: the seed no longer replays | The scripted test of its likely cause passes |

**Fix for Q5.** A hang-up that isn't ignored now stops a node as SIGTERM does, with a line in its log. The same goes for a restore, a mount and `cairn dev`, which then clean up.

**Test.** `membership::a_node_that_is_hung_up_on_says_so`.
