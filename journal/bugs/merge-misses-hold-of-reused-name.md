# After a merge of two ledgers, a name's new holder got the old host's snapshots

Found by an outside checker, written by a model, and traced by an independent test, by a model.

**How it showed.** One side of a split held `h5` and went on backing it up. The other removed `h5`, and gave the name to a newcomer. After the merge the held snapshots were listed under `h5`.
The newcomer read them from the mirror. In a cluster that was filled from it they were the newcomer's, and the hold no longer kept them.

**Cause.** Listings printed the name in the record. The mirror's reader and the fill ignored the host in each row, and guessed it from the order of writers, which two ledgers don't share.

**Fix.** Listings print the ledger's label. The reader and the fill go by the row's host. [The newcomer has another key](../host-identity.md).

**Test.** `hosts::two_holders_of_a_name_open_nothing_of_each_other_in_the_cluster_a_mirror_or_a_fill`, and `enrolments::a_fill_keeps_each_rows_host_whatever_its_writer`.
