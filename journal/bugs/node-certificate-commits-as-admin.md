# A node's certificate could back up as the admin

Scripts: `node-certificate-commits-as-admin`. Found by an independent test of the guards, by a model.

**How it showed.** With a copy of a node's certificate, a program could open and commit a backup. The ledger put it down
to the admin. The script was lost, and the test below took its place.

**Cause.** Nodes count as writers, for their own jobs, and whoever isn't a host has the admin's host id.

**Fix.** The leader refuses a node's commands that open or finish a backup, or note a job's run.

**Test.** `successors::a_nodes_certificate_opens_no_backup`.
