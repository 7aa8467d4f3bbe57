# A take-over advised `--anew`, which gave up snapshots that it hadn't named

**Found by** an independent test of the mirror, by a model.

**How it showed.** After a fill, the original pushed an erasure and a new backup. The take-over named only the erasure, and said to give that up with `--anew`. That also let the backup expire in the mirror.

**Cause.** `--anew` overrides two refusals, and only the first was shown.

**Fix.** One refusal names both.

**Test.** `a_take_over_drops_the_originals_later_erasure_only_when_told_to`.
