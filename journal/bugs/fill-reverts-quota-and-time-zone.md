# A fill kept the quotas and the time zone from the time of `init`

Found by an independent test of the mirror, by a model.

**How it showed.** A quota or time zone that was changed and pushed between `init --mirror` and the fill went back.

**Cause.** A merge decides quotas by the two audit records, and a mirror has none. Of two time zones it kept its own.

**Fix.** From level 6 the mirror's later word counts, unless the new cluster's audit record shows that it was set there.

**Test.** `a_fill_has_the_quotas_and_the_time_zone_of_the_last_push`.
