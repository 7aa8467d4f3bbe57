# A take-over drops the original's longer rules

**Found** by an independent test of the mirror, by a model.

**How it showed.** The filled cluster got `policy set --collect-every`, and the original then lengthened its rules and pushed. After the take-over, three of five snapshots expired.

**Cause.** `take_over_mirror` puts the whole policy back if the audit record has any change of it.

**Open.** No fix was tried. It should put back only what was changed, which needs the policy as of the fill, or else keep the longer of the two.

**Test.** The expected failure `dev/open-bugs/cases/take-over-drops-longer-rules`.
