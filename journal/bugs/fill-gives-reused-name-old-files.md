# A fill gave a reused name its former holder's snapshots

Scripts: `fill-gives-reused-name-old-files`. Found by an independent test of the mirror, by a model.

**How it showed.** A new customer's credential listed the former customer's snapshots after a fill.

**Cause.** The fill listed each record under whoever had its name by then.

**Fix.** From level 4 the ledger notes a name's former holders, each with its last writer, and a mirror carries that. For a name that was reused
below level 4, each push works the same note out from the audit record, and gives the former holder an id of its own. So a mirror that only 0.3.0 has
pushed to needs one push by this release.

**Test.** `fourth::a_reused_name_has_nothing_of_its_former_host` and `a_mirror_tells_apart_the_holders_of_a_name_that_was_reused_at_level_3`.
