# A reused name stood for two hosts

Scripts: `reused-name-gets-no-operator`, `hold-misses-reused-name`. Found by an independent test of upgrades and
recovery, by a model.

**How it showed.** A host that had a removed host's name could get no operator, `host import` left it out, and a hold on
the name didn't cover it. `host usage` had two rows of that name. No release had this fault.

**Cause.** The fix for `reused-name-opens-to-old-operator` gave the newcomer a new id, and commands took the first host
of a name.

**Fix.** Lists call the other `NAME (former)`, and its holds pass to the newcomer.

**Test.** `fourth::a_reused_name_is_listed_once_and_stays_under_its_hold`.
