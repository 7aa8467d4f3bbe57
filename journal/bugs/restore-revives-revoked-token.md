# A restore brought a revoked token back

**Found by** an independent test of credentials, by a model.

**How it showed.** A panel's token was backed up with `/var/lib`, and then revoked. A restore of missing files put its file back, and the running server accepted it.

**Cause.** A token was valid for as long as a file of its name existed. Accounts had the same fault: a restored file gave an account its former owner's date and tokens again.

**Fix.** Each record names the birth of the file that it was written to: the time, or else the kernel's handle, or else the inode. No restore can give a file that.
A token in any other file is unknown, and an account is closed until it is registered again. A record of 0.7.0 names no birth, and [gets one at the upgrade](copied-token-of-0-7-comes-back.md).

| Rejected | Why |
|---|---|
| Leaving the folder out of backups | The snapshots that exist have it |
| A restore that never writes there | `--state-dir` may be anywhere, and a folder can be restored elsewhere and moved |
| A list of revoked tokens | A rebuilt host gets the list as of the backup |
| Binding tokens to the credential | A restore on the same host keeps that, and a rotation would end every token |
| Revocations in the ledger | The server must answer while the cluster is down |

**Cost.** Moving the state folder to another file system ends its tokens and closes its accounts. A rollback of the whole disk keeps the births, and isn't noticed.

**Test.** `serve::withdrawn::a_restore_brings_no_token_back` and `a_restore_gives_no_account_back_to_its_former_owner`.
