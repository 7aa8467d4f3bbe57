# Restores by customers and support

## The problem

Every restore took a root shell or the admin's key. A panel had to run `cairn restore` as root inside folders that customers control, and a credential for one folder opened no later snapshot.

## Options

| Question | Options | Choice |
|---|---|---|
| How does a restore get the customer's rights? | `setfsuid` on some threads is cheap, but a restore uses several pools of threads, and asks `geteuid` whether it may set owners. A keyless process that is fed by the server would be the safest, and needs a second protocol for all that a restore reads | A process that loads the credential, and then gives up root for good. It is marked as not dumpable while its saved id is still root's, since the change of the effective id resets that mark. The customer can still kill or stop it, so two minutes of silence end it |
| Where does the undo point go? | A snapshot is deduplicated and has no size limit. But it reads the whole folder, waits in the backups' queue, fails over quota, lets a customer fill the host's quota, and needs an exception in `latest`, expiry, the jobs' history and the mirror. Hosts can't forget, so only the cluster could bound it. Renaming the old files aside is free, but counts against the customer's quota, gets backed up, and misses changed attributes | An archive on the host of just what a dry run says will change. It has none of those exceptions. It costs a second comparison of the folder, and a restore that overwrites more than the limit must go without |
| What writes that archive? | The crate `tar` would need our own code for extended attributes, ACLs, hard links and times below a second | GNU tar, as the customer. Its output passes through the worker, which counts it, so the customer never holds the file. [Our own code](undo-points.md) has since replaced it |
| What does a snapshot show a customer? | Everything under the home is simplest. But root made the backup, and a home may hold root's files, a mount, or a hard link to a neighbour's file | Only what the mode and ACL allowed. Folders are checked one at a time, so that an error tells no name in a closed one |
| What ties a token or a task to a person? | Names, ids and homes are all reused | A random *tenure*, drawn when the user, folder or date changes. The home's inode and birth time and the user's name are noted too, for the panel that forgets to say that an account has gone |
| Pages | A single-page program needs a build, a linter and a type checker, and makes every name a risk | `maud`, with no script. A page that is under way reloads itself |
| The description | `utoipa`, or `schemars` with `aide`, whose newest release is an alpha | `utoipa`. A few of the ledger's types appear as plain objects, so that the ledger needs no such dependency |

## What failed

- The first rule for symlinks let a restore pass through any link that the dry run also named. A restore follows a link where the backup was given that path, and may then name it for its attributes alone, so files behind it would have been
  overwritten unsaved. Now a link on the way must be one that the restore replaces or doesn't enter.
- The chart first summed the runs that the ledger keeps, which are eight for each job. An hourly fleet would have seemed idle for 16 hours. Hours that may lack runs are now pale and labelled. A true day needs hourly sums in the ledger.

## What stays

A snapshot's time is when its writer opened, by the nodes' clocks. One that reads a volume's snapshot shows an earlier moment, so the date of a home that changes hands during a backup must lie after that backup. The guide says so.

With 54,000 failed jobs on 2,000 hosts (`cairn-lab console`, an unoptimised build on a busy machine, three rounds), the overview's jobs took 5.3 to 5.4 s to load, and every page after that 0.3 s or less.
All who watch share one reading for 15 s, and the page shows the cluster's health meanwhile. A query for only the troubled jobs would spare most of that reading.
