# The recipes for databases left out data, and exited 0

**Found by** an independent test, by a model.

**How it showed.** MariaDB's snapshot lacked tables that were replaced during the job, and the rows of a CONNECT table. A second PostgreSQL wasn't saved. Customers' writes waited for as long as the job did.

**Cause.** The recipes trusted the tools' exit status, and asked only the default server.

**Fix.** [They check what the tools leave out](../database-recipes.md), and the job for MariaDB gives way to sessions that wait for it.

**Test.** `jobs::databases::mariadb::saving`, and `postgres::a_second_server_fails_the_job_until_it_has_jobs_of_its_own`.
