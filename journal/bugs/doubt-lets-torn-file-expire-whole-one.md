# A standing flaw lets a torn file expire a whole one

**Found** by an independent test of jobs, by a model.

**How it showed.** A job had a harmless `<( )`. A file was torn on three nights, and those snapshots expired the last one that had it whole.

**Cause.** Expiry prefers snapshots without flaws, and that job has none.

**Open.** No fix was tried. Expiry would have to count a torn file as a part that is lost.

**Test.** The expected failure `dev/open-bugs/cases/doubt-lets-torn-file-expire-whole-one`.
