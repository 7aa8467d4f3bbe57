# Two ledgers never both confirm

## The problem

Raft commits with three of five voters, whatever the size of the cluster, and `cairn recover` went ahead with any two nodes. An independent
test, by a model, cut three voters off from six other nodes and recovered the six. The three still confirmed a backup, which the cluster then
lacked. The journal had called this unfixable, which is true only if half of the nodes are really gone. Most of the bugs in merging ledgers
needed such a split first.

## The rule

A snapshot or a person's change is confirmed only once more than half of the members have acknowledged its position. A recovery first *seals*
more than half of them: each writes a file, leaves Raft, and acknowledges nothing more. Only then does the recovery read what they know. The
two sets share a node. So whatever the old ledger confirms, that node had applied before its seal, and after the seals nothing is confirmed.

## Options

| Option | Why not, or what it costs |
|---|---|
| The leader commits while most members have answered *lately*, and a recovery waits that time out | Safety would rest on two clocks' rates, and a paused leader breaks it |
| Every member votes in Raft | Each commit would cost a thousand syncs, and each restart an election |
| Ask every member for each commit | 17,000 backups on 1,000 nodes would make 17 million calls |
| **Reports carry the acknowledgement** | No message at all. Every node already reports to the leader four times a second, so a commit waits up to 250 ms more. Chosen above 32 members |
| **The leader asks, one round at a time** | A round serves every commit that waits, and costs at most 31 calls. Chosen up to 32 members, where a small backup would notice 250 ms |

Neither delay was timed on real machines. The leader has [since come to ask](what-a-silent-node-costs.md) in larger clusters too.

### Between 33 and 63 members

This change was [set aside](speed-work-set-aside.md).

In a large cluster a node fetches the news four times a second, and reports four times a second, so a commit waited for two timers. On 40 machines that was up to half of a small guest's backup.
Now the leader asks whenever 32 nodes can be most. It takes just enough of those that are furthest, and two more, and each fetches the news at once. Rounds begin at least 50 ms apart.
What counts as confirmed is unchanged.

These are the simulation's times for a backup of one small file, and its counts of all calls.

| Nodes and load | Before | After | More calls for each backup |
|---|---|---|---|
| 32, one host | 52 ms | 52 ms | None. It makes 31 to ask, and about 40 for news |
| 40, one host | 289 ms | 56 ms | 42: 22 to ask, and 20 for news |
| 40, with 40 backups a second | 336 ms | 92 ms | 23. The spacing allows about 1,000 a second in all |

So the gain isn't free, but a commit costs 40 nodes fewer calls than it costs 32. In processor time the cost doesn't show: `cairn-lab small-backups --code 8+3 --nodes 40 --runs 1 --backups 30`
gave 101, 73 and 86 ms a backup before, and 77, 65 and 79 after, in turns on a busy machine.

One way costs no call: a node could report as soon as it has news. It wasn't built, since it removes only one of
the two timers, and in a crowd, where nodes fetch the news at once anyway, none.

## Members change

"Most" of two different lists need not share a node. Two things make sure that they do.

- The list changes by one node at a time, and the leader takes a step only once most nodes have acknowledged the one before. Majorities of
  lists that differ by one node always meet. So a recovery that has sealed most of the last list that it knows has stopped the next list too,
  and no later one can come about.
- Only voters store the ledger, so a recovery may meet only stale copies. Each node therefore writes the list to `data/ledger/members` before
  it acknowledges a position that has it.

A wrong guess: commits could do with exactly half, since recoveries need more. That would have kept two nodes working with one down. It fails
with the very first change of members: three of five are sealed, one node joins the other two, and those are half of six.

A second mistake showed in a test. The removal of a dead node waited for a majority, and meanwhile kept that node from being marked down,
because the leader runs one chore for each node. Changes of membership are now chores of their own.

## The admin's word

With half of the nodes silent, nothing tells a cut from their death, so no fix can exist that both goes on and is safe. `--gone` is the admin's
word that they are off. It takes them out of the count, and changes nothing about their shards. To drain them in its place was ruled out: a
drain needs room for their slots, which needs new nodes, which can't join without a majority. A node that returns counts again by itself.

If the word is false, both sides confirm. The greetings, the host's question to the nodes that are down, and the merge are kept for that case,
and for clusters below level 5. There the rule can't hold, since a leader of 0.4.0 asks nobody.

A revocation still applies on a minority, and exits 3. It can only shut someone out.

## What is left

- An old image of a sealed node has no seal. A recovery [bears one of those](bugs/old-image-lets-replaced-ledger-confirm.md). Two and the
  unsealed nodes may be most of the old ledger, if no node of the successor reaches them.
- If every node that answers has lost `data/ledger/`, the members are inferred from the nodes' numbers and the widths of the groups, which
  can be too few.

## Sites

`Electorate::reached_by_most` is the only place that counts, and it has each node's domain. Counting sites, with a witness, goes there. It must
keep the two properties in that function's comment.
