# `audit --host` left out the credentials that were issued for that host

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After `host add`, `operator add --role restore --host` and `host revoke`, only the last was listed.

**Cause.** The filter knew only events with one host's name. The first has a list of names, and the second a host's number.

**Fix.** It matches both.

**Test.** `changes::a_search_and_a_check_are_in_the_audit_record_with_all_else_that_concerns_the_host`.
