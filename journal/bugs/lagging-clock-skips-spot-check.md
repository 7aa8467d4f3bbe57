# A host whose clock lagged skipped its spot checks

**How it showed.** In a benchmark whose hosts' clocks were behind the nodes', backups of an image checked nothing. Files use the same rule.
So a write that left no trace could stay unsaved for ever, rather than for 28 days.

**Cause.** A backup checked what was due between its parent's time, which is the ledger's, and the present by the host's clock. The next backup began at the ledger's time again, so a stretch as long as the lag was left out of each gap.

**Fix.** The check ends at the time that the new snapshot will bear, which is when the ledger opened its session. Each check then begins exactly where its parent's ended.
A benchmark that wants a spot check must therefore move the nodes' clock, not the host's.

**Test.** `a_host_whose_clock_lags_makes_its_spot_check`, in `crates/cairn/tests/cluster/images.rs`.
