# Credentials that were left out counted as lost data

**How it showed.** An independent test of backups and restores, by a model, found it. Release 0.7.0 had saved a folder that held mostly credentials. After the upgrade each of its snapshots was incomplete, and expiry held the one with the credentials.

**Cause.** Only a credential that was named by itself was passed over. The folder's earlier totals still counted the others.

**Fix.** Each one that the parent has is taken off the earlier totals of the parts above it. That costs a lookup in the parent for each credential.

**Test.** `credentials_that_are_left_out_are_no_loss_of_their_folder`.
