# An `enrol` operator lost a name when the leader died

**Found** by the full audit, before that role was released.

**How it showed.** `host add` of a new name failed with "the name is or was in use". The host was enrolled, but had no credential, and only the admin could write one.

**Cause.** The leader died between the commit and its answer. The command asked the next leader, and the ledger took the repeat for a second enrolment.

**Fix.** A repeat has the same random key id, and gets the same host again. It is still refused once that host was revoked, rotated or removed.

**Test.** `an_enrollers_repeat_gets_the_same_host_until_the_admin_has_touched_it`.
