# One bucket stayed recorded as two mirrors

**Found** by an independent test of the mirror, by a model.

**How it showed.** The workstation named the scheduled bucket's server differently from the nodes, and the bucket refused the probe that compares the two. From then on the cluster also knew it as `URL?at=SERVER`.

**Cause.** In doubt a push counts for another mirror, and nothing took that back.

**Fix.** A later probe that both keys see removes the second name, if both have one id. The id alone can't settle the doubt: a copy has it too, and a push to that would pass for one to the scheduled mirror.

**Test.** `a_mirror_that_was_recorded_under_two_names_of_its_server_becomes_one_again`.
