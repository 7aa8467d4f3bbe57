# A merge of two ledgers made one host of two

Found by an independent test of the known issues, by a model.

**How it showed.** Both sides of a split enrolled a different `web9`. After the merge one read the other's files from the cluster.

**Cause.** The merge matched hosts by name, and both had the key of that name.

**Fix.** From level 5 [a host is a random id](../host-identity.md). The merge keeps both, and labels one `web9-2`.

**Test.** `enrolments::a_merge_keeps_namesakes_apart_and_both_go_on`.
