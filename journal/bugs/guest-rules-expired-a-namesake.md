# One guest's rules expired its namesake's snapshots

**Found** by an independent test, before any release had it.

**How it showed.** Two members of a pool each had a guest called vm100, without a UUID. Shorter rules for one of them, given by its id, thinned both. By name, `--guest` took whichever had run last.

**Cause.** The rules were stored under the guest's subject, which without a UUID is a hash of its name alone.

**Fix.** They are also stored under the series that was named, and a series keeps whatever either entry keeps, with the job's rules in place of a missing one. So longer rules follow a guest to a new series, and shorter ones must be given again. A name that several machines have saved is refused, with the ids.
Adding the machine to the subject would have made the guest's older series look abandoned to `--end-after`. Refusing known namesakes would have missed one that comes later.

**Test.** `a_guests_shorter_rules_spare_its_namesake_on_another_machine` and `a_guests_longer_rules_follow_its_subject_and_shorter_ones_reach_no_other_series`.
