# A manager could destroy every backup at once

Scripts: `manager-destroys-every-backup`. Found by an independent test of the known issues, by a model.

**How it showed.** With default settings, `forget` and `gc --grace 0s` with a `manage` credential left nothing after 0.3
s.

**Cause.** The grace period was whatever the caller said.

**Fix.** The leader refuses a shorter grace period, in `gc` or in the policy, from anyone but the admin. `policy clear`
keeps a longer one. Scripts that purge need the admin's credential now.

**Test.** `changes::only_the_admin_cuts_the_grace_period_short`.
