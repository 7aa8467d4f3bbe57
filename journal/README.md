# The journal

Each entry records one design decision: the problem, the options that were tried with their figures, what failed, and why one was chosen.
An entry describes the code at the time that it was written. [The manual](../docs/README.md) describes the present.

[bugs/](bugs) has a file for each bug, named after its symptom, with its cause, its fix and its test.

## Foundations

- [Foundations: grow-only sets and fenced compaction](foundations.md)
- [What the code assumes of Raft, disks, TLS and the erasure code](assumptions.md)
- [Where other tools went wrong](other-tools-failures.md)
- [Where the documents promised less than the requirements](contradictions.md)
- [Backups that span a collection](spanning-backups.md)
- [A library under the commands](library.md)
- [CI as one pool of work](one-pool-of-work.md)
- [Error codes](error-codes.md)
- [One runner for long tasks](long-tasks.md)
- [Waits on nodes, and who takes part in a round](waits-on-nodes.md)

## Ending the known losses, and the limits that stay

- [A restore destroys only what it can account for](accountable-restores.md)
- [Keeping the peak of a path that shrinks](keeping-peaks.md)
- [Keeping the last sound copy of each flawed file](last-sound-copies.md)
- [A guest is more than its disks](a-guest-is-more-than-disks.md)
- [A schedule for each mirror](a-schedule-for-each-mirror.md)
- [The recipes for databases fail loudly](database-recipes.md)
- [Databases are a job of their own](databases.md)
- [What no backup of a guest can promise](limits-of-guests.md)
- [What no backup of files can know](limits-of-reading.md)
- [Four faults of the cluster that no program can end](limits-of-the-cluster.md)
- [The limits of trust, erasure and the host's kernel](limits-of-trust.md)
- [Each place of a guest keeps a history](places-of-a-guest.md)
- [Who gets the free room after a loss](room-after-a-loss.md)
- [Serving no store below level 6](the-floor.md)

## Measurements of the whole

- [The baseline](baseline.md)
- [A host's night, and the window that follows from it](a-hosts-night.md)
- [A night of a million files](a-million-files.md)
- [A day at the target's counts](a-day.md)
- [The hourly window on many machines](the-window-on-many-machines.md)
- [Scale, on real machines](scale.md)
- [Scaling out](scaling-out.md)
- [What 1,000 nodes would need](a-thousand-nodes.md)
- [What the fixes of 0.4.0 cost](what-the-fixes-cost.md)
- [The figures of 0.8.0](figures-of-0.8.0.md)
- [The figures of a draft after 0.7.0](figures-of-0.7.0.md)
- [Figures of 0.4.0 and 0.5.0](figures-of-0.5.0.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [Speed work that was set aside](speed-work-set-aside.md)
- [Where the window's time goes](where-the-windows-time-goes.md)
- [The window of 0.8.0](the-window-of-0.8.0.md)
- [Not waiting for the nodes](waiting-for-nodes.md)
- [A silent rack, and customers' restores in the window](a-silent-rack.md)
- [The waits that lay in a row in a busy window](waits-in-a-row.md)

## Knowing what changed on a host

- [The file cache, and noticing changes](file-cache.md)
- [When a file system's word is taken](trusting-timestamps.md)
- [Where a stamp counts, and what a mount is](stamps-and-mounts.md)
- [How long a file must rest before it gets a stamp](settle-time.md)
- [Carrying stamps across a clean restart](seals.md)
- [Bounding how long a raw write stays unsaved](spot-checks.md)
- [Reading only the changed ranges of a large file](changed-extents.md)
- [The record of writes on LVM, RAID and dm-crypt](stacked-devices.md)
- [Knowing what the parent holds under another name](renames.md)
- [Learning which inodes have changed](sources-of-changes.md)

## Walking a tree

- [Arranging the backup by stage](backup-stages.md)
- [Walking a source that is in no cache](cold-walk.md)
- [Reading folders, inodes and small files in disk order](disk-order.md)
- [Leaving things out without touching them](mounts-and-patterns.md)
- [Keeping hard links one file](hard-links.md)
- [Names that move during the walk](moving-names.md)
- [One last look at every saved file](recheck.md)
- [Saving an SQLite database with its logs](saving-sqlite.md)
- [Sweeps pass by the folders that are still](guarded-folders.md)
- [One mark for a volume, in place of a watch for each folder](marked-volumes.md)
- [Comparing a stored leaf where it lies](leaves-in-place.md)
- [A server with 25 million files](largest-server.md)
- [A backup that visits only what has changed](following-changes.md)
- [Passing over the leaves of a large folder](outlines.md)
- [Rounds, until the tree is that of one instant](rounds.md)

## Reading, cutting and sending

- [Large files](large-files.md)
- [Reading large files once, at the disk's rate](large-reads.md)
- [Cutting a stream on several threads](parallel-streams.md)
- [The processor's time for a changed file](reread-cpu.md)
- [Patches for changed regions](patches.md)
- [Signatures in place of cached bases](signatures.md)
- [Patches that build on earlier patches](stacked-patches.md)
- [How hard to compress](compression.md)
- [Compressing small files together, or with a dictionary](small-files.md)
- [Verifying a pack from the buffers that are sent](verified-packs.md)
- [Reusing another host's chunk without downloading it](reuse-by-digest.md)
- [A stopped backup carries on](resuming.md)

## A client's resources

- [What a small backup costs](client-startup.md)
- [A backup's memory](client-memory.md)
- [Fitting a client to its limits](client-limits.md)
- [Page faults and cache misses in first backups and restores](bulk-buffers.md)
- [One arena for large buffers, and fewer passes over each byte](arena.md)
- [A small backup's round trips and connections](small-backups.md)

## Jobs and the fleet

- [The file of jobs, and snapshots of volumes](file-of-jobs.md)
- [A job's commands run as they were written](commands-run-as-written.md)
- [A supervisor in place of the deputies](supervisor.md)
- [A schedule for each job](schedules.md)
- [Whose turn it is](turns.md)
- [Snapshots that can't harm their origins](volume-snapshots.md)
- [What a series is](series.md)
- [A job is its name](a-job-is-its-name.md)
- [Losses by totals, and series by rule](losses.md)
- [Booting a dead server](booting-a-dead-server.md)
- [Noticing ransomware](noticing-ransomware.md)
- [Orders that bring a fleet back](orders.md)
- [Taking features out of 0.8.0](taking-features-out.md)
- [Which snapshot may take another's place](expiry-and-losses.md)
- [Importing another program's snapshots](imports.md)
- [Backups take turns](admission.md)
- [Watching a fleet](watching-a-fleet.md)

## Virtual machines

- [Holding a virtual machine for its backup](guests.md)
- [Keeping a backup and a migration apart](guests-that-move.md)
- [Images are saved as layers of block maps](image-layers.md)
- [Saving a disk that has an I/O thread](io-threads.md)
- [What an aged guest costs](aged-guests.md)
- [Sweeping a chunk when its own time is up](sweeping-by-age.md)
- [The largest hypervisor's window](guests-window.md)
- [Where a hypervisor's processor time goes](guests-processor-time.md)
- [Three guests at a time](three-lanes.md)
- [A pool of 10,000 guests](large-pools.md)
- [A plug-in for Proxmox VE](proxmox.md)
- [RBD snapshots as bitmaps](ceph.md)

## Restores and checks

- [How a restore reads and writes](restore.md)
- [Restores that do no harm](safe-restores.md)
- [Restores from cold spinning disks](cold-restores.md)
- [A restore sets files aside](setting-aside.md)
- [A database and its logs are swapped behind a placeholder](swapping-databases.md)
- [The ways of reading](ways-of-reading.md)
- [A restore from one node used one connection](restore-connections.md)
- [Visiting each pack once](aged-restores.md)
- [A restore over files that are there](second-restores.md)
- [A host's paths, on inputs that nobody tuned to](paths-of-a-host.md)
- [Reading a saved file at random](random-reads.md)
- [Reading a thin disk extent by extent](scattered-extents.md)
- [A customer's restore beside a mass restore](restores-in-a-crowd.md)
- [Customers' restores during the window](restores-in-the-window.md)
- [Restores by customers and support](self-service-restores.md)
- [An undo that knows what the restore did](undo-points.md)
- [How a check works](check.md)

## The index

- [The segment format, and what a server keeps of it](segment-format.md)
- [Consolidation, and who serves which range](consolidation.md)
- [Claims, and verifying what others stored](claims.md)
- [The full index, consolidated](full-index.md)
- [An index whose costs don't grow with the cluster](index-on-many-nodes.md)

## A node's disks

- [A node's disk: files for large shards, shared volumes for small ones](disk-layout.md)
- [One append stream a disk](append-stream.md)
- [A node's writes, scrub and sweep](node-writes.md)
- [A journal on the SSD for backups' shards](write-ahead-journal.md)
- [Syncing a busy disk seldom](long-syncs.md)
- [Making the write journal exact](exact-journal.md)
- [Many disks, and disks that fail](many-disks.md)
- [Disks that change under a node](disks-that-change.md)

## Repair, damage and growth

- [Going round faults, repair and salvage](repair-and-salvage.md)
- [Rebuilding a disk on many nodes](rebuilding.md)
- [Rebuilding a node](rebuilding-a-node.md)
- [Verifying parity](parity.md)
- [Backups over data that can't be read, and machines that are gone](unreadable-data.md)
- [A loss touches only those who may rely on it](bounding-a-loss.md)
- [What `healthy` vouches for](healthy.md)
- [Growing a full cluster](growth.md)
- [Drains and changes of the code go through the planner](planning-changes.md)

## The network

- [Bulk transport: gRPC streams or plain frames](transport.md)
- [Certificates, joining, and the cost of starting TLS](certificates.md)
- [Slow links, busy disks and overload](slow-links.md)
- [Slow nodes, and overload](slow-nodes.md)
- [Overload: the loads that were run, and what broke](overload.md)

## The ledger

- [Our own Raft, because of rule 20](raft.md)
- [A ledger replica on every node, and a ledger that enforces the fence itself](ledger-replicas.md)
- [Spacing the ledger's batches](ledger-batches.md)
- [Readers, digests and the queue in a large ledger](readers-and-digests.md)
- [The catalog stays on the voters](placement-and-catalog.md)
- [Two ledgers never both confirm](most-of-the-members.md)
- [What a recovery can prove](proof-in-a-recovery.md)
- [Hosts that go back in time](hosts-that-go-back.md)
- [Packed tables in the ledger](packed-tables.md)
- [The voters' seats](voters-seats.md)
- [What a silent node costs a backup](what-a-silent-node-costs.md)

## Retention and garbage collection

- [Rules for each series, holds, quotas and `find`](rules-holds-and-quotas.md)
- [Marking, and what to collect](collection.md)
- [Collection that keeps up beside backups](collection-keeps-up.md)
- [Garbage on spinning disks](garbage.md)
- [A night's round at the target's counts](nightly-round.md)
- [Rewriting worn packs](worn-packs.md)
- [How long garbage stays, and how long uploads are spared](erasure-and-grace.md)
- [Erasing one customer from a host's snapshots](erasing-a-customer.md)
- [How an erasure reaches the mirrors](erasure-reaches-mirrors.md)

## Disasters

- [Recovering a lost ledger](recovery.md)
- [The mirror](mirror.md)
- [One delay for each mirror](one-delay-for-each-mirror.md)
- [A fill that runs beside backups](fill-beside-backups.md)
- [Two sites and a witness](sites.md)

## Keys, roles and privacy

- [A host is a random id](host-identity.md)
- [Roles, undelete and the lock](roles.md)
- [Keeping small private files out of sharing](private-files.md)
- [Closing packs of trees to other hosts](closed-packs.md)

## Formats and upgrades

- [A tree's id covers its children](tree-ids.md)
- [Tiny files: a chunk each, or inside the tree](tiny-files.md)
- [A changed name in a big folder](amendments.md)
- [Changing a released ledger](levels.md)
- [Stored structs with numbered fields](numbered-fields.md)
- [Whether the fixes of 0.6.0 need a level](level-6.md)
- [Upgrading from the first release](upgrade.md)
- [Talking only to the release before](old-programs.md)

## Testing

- [Simulation and model check](simulation.md)
- [Judging good news in the simulation](judging-good-news.md)
- [Checks that can fail](checks-that-can-fail.md)
- [One checker of real processes](one-checker.md)
- [The independent check](independent-check.md)
- [The checks before each release](release-checks.md)
- [The fault runner on real machines](faults-on-real-machines.md)
- [A guest for tests on real volumes](guest.md)
