# A fill gave a reused name its former holder's snapshots

Scripts: `fill-gives-reused-name-old-files`. Found by an independent test of the mirror, by a model.

**How it showed.** A new customer's credential listed the former customer's snapshots after a fill.

**Cause.** The fill listed each record under whoever had its name by then.

**Fix.** From level 4 the ledger notes a name's former holders, each with its last writer, and a mirror carries that. A
name that was reused below level 4 has no such note.

**Test.** `fourth::a_reused_name_has_nothing_of_its_former_host`.
