# A pool of 10,000 guests

Hypervisors that share guests are members of one host. Reading the code showed five things that grew with the whole pool, or stopped it.
No pool of that size has been run; the unit tests cross each old limit.

| What stood in the way | Now |
|---|---|
| 32 MiB of records, or about 1,800 guests with 28 snapshots | Each member adds 64 MiB, up to 64 members |
| 4,096 jobs, after which guests pushed each other's runs out | Each member adds as many, up to 65,536 |
| Each commit copied the host's whole map of jobs, and added up all its series | Jobs are shared one by one, and each host has a total |
| A new or moved guest listed and decrypted every snapshot of the pool | It asks for its own series, or for those of its subject |
| `policy set --job` sent a command for each guest | The ledger finds the job's series |

## The limit

The limit keeps one host from filling the voters' memory. Counting it by guest was the first idea, but a host invents its own series, so that would
be no limit. An option for the admin would leave the default wrong. Only the admin can enrol a member, and members are what a pool grows by.
A revoked member still counts, or removing a hypervisor could stop the backups of the others.

## A guest's rules

The ledger could already hold rules under one series, but it moves those to the job's name at the next run, and a fill copies a job's rules there.
One guest's shorter rules would then have become all guests'. So a guest has a scope of its own, by the two hashes that each of its records has in the clear:
the job's name and the guest. Longer rules then follow it to a new series ([shorter ones must not](bugs/guest-rules-expired-a-namesake.md)), and need no entry for the job after a recovery.
By the guest alone, rules meant for an hourly job would have cut short an archive of the same guest.

## What is left

A job's run lists all the pool's jobs once, to find guests that have gone. `vm restore NAME` lists all the pool's snapshots, since names are encrypted.
A host's jobs are one row of the digest, so each mark hashes them all.
