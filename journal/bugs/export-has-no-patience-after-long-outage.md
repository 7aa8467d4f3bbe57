# An export had no patience left after a long outage

**How it showed.** An independent test, by a model, kept four of seven nodes down for over five minutes, and restarted
them again 40 s later. In that second outage, a read of an export failed at once.

**Cause.** All reads shared one patience, which was renewed only by a read that had waited. Once it was spent, none
waited.

**Fix.** Each read of a mount or an export has its own. A restore still waits five minutes in all.

**Test.** `a_read_of_an_export_waits_though_an_earlier_one_has_waited_in_vain`, in
`crates/cluster/reader/src/reader/tests.rs`.
