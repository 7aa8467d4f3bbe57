# Kept peaks filled a host's room for records

**How it showed.** In an independent test of the clients, by a model, a job named 30,000 mailboxes under `--keep-last 7`, and a few shrank each night. On night 19 every backup of the host was refused, and `forget --keep-last 1` freed nothing.

**Cause.** The newest record names up to 32 [peaks](../keeping-peaks.md), whatever their records weigh. Once they filled the ledger's 32 MiB, no backup could replace that record.

**Fix.** Expiry decides, since it sees all of a host's jobs and needs no further backup. If a host's records take over half of their room, each series keeps only as many of its peaks as leave a quarter free, or the backups between two expiries if that is more.
What any rule or loss keeps is untouched. From level 8, a loss says if the snapshot of its peak is gone.

Having the host name fewer peaks was rejected: it knows one job, and a host that is already refused could never do it.

**Cost.** A host with very large records keeps fewer peaks. Expiry judges such a host up to seven times.

**Tests.** `peaks_leave_room_for_the_hosts_next_backups_and_take_nothing_that_the_rules_keep` and `a_loss_says_whether_the_paths_own_peak_was_dropped`.
