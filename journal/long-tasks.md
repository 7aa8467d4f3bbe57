# One runner for long tasks

## The problem

Collection and pushes each had a table of tickets, a poll, a loop that followed the leadership, and a doubling pause. Nobody could list or stop either.
Since only the leader could coordinate a push, a leader that couldn't reach the bucket resigned. So a fault of a firewall cost every backup an election.

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Tasks as rows of the ledger, each with a lease that any node may take | A task would outlast its caller and its leader without being asked for again. But it needs a stored table and commands, works only at level 5, and can't hold the keys that a caller lends to a push. Both kinds already resume from their own records |
| One trait with one policy for retries | The two loops share only the pause. Collection waits for nodes and leaves out broken snapshots, and a push makes room in a full mirror. A common loop would have needed a hook for each |
| **A table in the leader's memory, with ids, progress and cancellation** | It needs no stored state, and the requests of 0.4.0 are unchanged |

## The design

`upkeep/src/tasks.rs` has the table. A task is a future and a value that shows its progress. Every task already had to bear the death of its leader
at any point, so cancelling is dropping, and needs no code in the task. The pauses are `cairn_env::Backoff`.

A leader that can't reach the mirror keeps the task, and has another node with the catalog do the work. That node runs it in its own table, and drops it
half a minute after the leader stops asking. It fetches the options from the leader and doesn't take them from the request. Otherwise any node's certificate
could have ordered a purge with no delay. A push that overlaps its successor is safe, as it always was after an election.

The price is that such a leader first fails by itself on every push, which takes from half a minute to three. To resign had to be done only once.

A fill is driven by the admin's command, since its check needs the keys. It only reports to the table, and ends when its entry is cancelled.
