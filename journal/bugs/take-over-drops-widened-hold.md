# A take-over drops a hold that has a released hold's name

**Found** by an independent test of the mirror, by a model.

**How it showed.** Both clusters released a hold, and the original made another of that name. After the take-over, its snapshot could be forgotten.

**Cause.** `take_over_mirror` removes the hold by its name alone.

**Open.** No fix was tried. It could spare a hold that is younger than the release.

**Test.** The expected failure `dev/open-bugs/cases/take-over-drops-widened-hold`.
