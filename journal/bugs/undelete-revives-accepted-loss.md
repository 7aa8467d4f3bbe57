# An undelete brings an accepted loss back

**Found** by an independent test of [the fix for overtaken runs](overtaken-run-is-never-compared.md), by a model.

**How it showed.** A job's latest snapshot was forgotten, and a later loss was accepted. After that snapshot was undeleted, every backup named the loss again, until it was accepted once more.

**Cause.** No later run was compared with that snapshot, so it passes for an overtaken one, and the comparison knows of no acceptance since.

**Open.** It errs towards keeping snapshots, where the bug before it lost them, so that fix stays. No fix was tried. One way may be to drop such a loss if the snapshot's own parent is a forebear, and had as much.

**Test.** The expected failure `dev/open-bugs/cases/undelete-revives-accepted-loss`.
