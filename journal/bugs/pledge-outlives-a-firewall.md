# A firewall that rejected the leader, and then one crash, stopped the ledger

**How it showed.** A firewall at one of three voters rejected the leader's packets for some seconds. The leader was then killed and the firewall removed, and the two healthy voters elected nobody. Two sites and a witness did the same. 0.6.0 went on.

**Cause.** The leader took a refused connection for an ended process, and the follower [pledged](../voters-seats.md) on its word to shun that voter. Only the dead leader could free it.

**The first fix.** Each follower calls the absent voters itself, and says in its answer to a beat whether they refuse it too. Nobody pledges until all have said so. A check by each follower for itself wouldn't do: with five voters, one that shares the leader's site would pledge,
and be stuck if the leader and the witness then died. The extra round made pledges too late for an existing schedule, so the beats that lead up to them now go out at once.
That schedule crashes a voter after half a second, on a network that delays at random. It failed at seed 2 at first, then at 78, at 13, and now at 350. At seed 78 one more tick was enough.

A firewall that rejects *all* other voters still looked just like an ended process.

**Fix.** A refused connection no longer counts for anything. Only a process that is about to stop pledges.

**Test.** `no_pledge_stops_voters_that_could_go_on_without_it` in Raft's `outages`. The protocol is no longer told why a call has failed.
