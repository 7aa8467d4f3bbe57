# An enroller was refused while it couldn't reach the leader

**Found** by the full audit, in both runs that hid nodes from an `enrol` operator, before any release had it.

**How it showed.** `host add` failed with `denied`, "this credential may not do that", where the admin's waits for the leader.

**Cause.** A node that is asked to pass a request on first checks the caller's rights. It took every change for one that needs a manager.

**Fix.** A change that enrols hosts needs an enroller. It is still not passed on, so the caller goes on trying the leader.

**Test.** `a_node_that_does_not_lead_refuses_an_enroller_no_enrolment`.
