# A limit on sessions, or a forced policy, stopped a restore of PostgreSQL

**Cause.** The staging database had the original's `CONNECTION LIMIT`, and Cairn's own session there used it up. And `pg_restore` turns `row_security` off, under which the
refresh of a materialized view fails if a policy applies to its owner.

**Fix.** The limit is lifted during the load. `--enable-row-security` lets the refresh see what the owner sees. It can't leave rows out of a table, since `COPY FROM` refuses to run under a policy.

**Test.** `a_customer_restores_a_database_with_a_limit_on_sessions_and_forced_policies`.
