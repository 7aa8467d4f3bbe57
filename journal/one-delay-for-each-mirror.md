# One delay for each mirror

The delay was kept in the manifest, in the schedule, and for an ended schedule in the ledger's list of mirrors. No command showed it, and whichever push came last won.

From level 8 the ledger has one value for each mirror. The manifest keeps its copy, since a fill has nothing else. Where the two differ the longer counts, and the push writes it to both.
Only a push that names a delay lowers it, and that push counts what would go before it changes anything.

| Other way | Why not |
|---|---|
| The ledger alone | A ledger that was rolled back, or a mirror that was forgotten and scheduled again, would shorten an archive's delay unasked |
| The manifest alone | `policy` would have to reach every mirror, and lengthening would have to wait for a push that may be dropping the very snapshots |
| The command counts, and then sets the delay | Older programs would not ask, and the command's machine may not reach the mirror |
| Ask whenever a forgotten snapshot would go sooner | Every shortening in a working cluster would ask, and the question would soon mean nothing |

The cost is that `mirror schedule` with a shorter delay waits for a push. Below level 8 it does so for any delay of a mirror that has had a push, and can't shorten a schedule's own.
