# One checker of real processes

## The problem

There were three: `cairn-audit`, `cairn-lab faults`, and a checker in Python outside the repository, which checked 0.4.0. Each had faults or claims that the others lacked.
None had a split index, a file of jobs, a running guest, the server, S3 or a fill. Then CI's audit failed, and the end of its log didn't say which claim had broken.

## What was chosen

The audit stays, since it shares no code with the product. The lab's runner is deleted. What CI runs is unchanged, and everything new lies behind options, which `cairn-audit release` combines.

| Question | Options | Choice |
|---|---|---|
| How do the new actors get judged? | An event and a judge for each feature, or one event that holds what was expected and what came | The second. Each such actor is alone on its hosts, so it knows the right answer when it asks. Restored bytes are still judged against the digests in other actors' records |
| How are single paths cut? | A network namespace for each node on a bridge, as the Python checker had, or one namespace in which each node has its own group id | The second. `nft` marks a connection by its socket's group, so no command has to enter a namespace |
| How does a small store get a split index? | Slicers begin at eight ranges, which is over 64 million chunks, and only voters keep the catalog from 50,000 snapshots. Tiny chunks would take over 8 GB of sources, and the audit couldn't compute its files' ids | `CAIRN_ACT_LARGE=1` lowers both thresholds in the binary that ships. The run fails unless it sees both take effect |
| Can a run be replayed? | No, with real processes | `--seed` repeats each thread's draws. What found each cause below was the records, and `faults.log` beside the nodes' logs |

The first long run with power cuts passed 9 GB in six minutes, since collection made three rounds and the images kept what had been lost. So a full run has no host with large backups, and trims each image after a cut.
A run with 51 nodes used up 20,000 descriptors in the relays, which stopped the S3 server. That looked like a deadlock in `check --mirror`, which was only waiting out the outage.

## What failed CI, and what else would have

CI's own records showed the first row. The others came from about 35 runs of CI's command on a machine with a load of two to six times its cores.

| Runs | How it showed | Cause | Mended in |
|---|---|---|---|
| 1, and CI's | A guest's snapshots had wrong bytes | [A known issue](bugs/regrown-disk-kept-old-bytes.md), which the audit drew. With 30 guests and no other load, 2 of 124 cuts hid a write, which spoilt 24 of 1,255 snapshots | The product. Afterwards 0 of 1,350, with half of 125 cuts aimed at it |
| 1 | A stream's backup failed | [A leader that nobody could call](bugs/unreachable-leader-keeps-leading.md) evicted the writers | The product |
| 1 | A disk's backup failed | [It was frozen during the NBD handshake](bugs/pause-in-handshake-fails-backup.md) | The product |
| 1 | The audit itself failed | `qemu-img` refuses to preallocate after some cuts | The audit, which then grows the disk without that |
| 2 | Chunks stayed after the last two collections | By the chunks that stayed in one of them, a snapshot was still pinned. A restore gives up releasing its pin after two seconds, and a forgotten snapshot's reader is kept for 15 leases | The audit. It collects until `gc` names no pinned snapshot, and then once more, as before |

The first full runs also found that [an enroller was refused](bugs/enroller-is-refused-beside-hidden-leader.md) while the leader was hidden from it.

## The model

The model of the fence lets a backup hear any answer since its epoch, so it already covered relays, and slicers as far as "present" goes. It had nothing on a server's claim to be complete, on which a restore rests.
`dev/model/src/slices.rs` checks that over the real `Coverage`, and found no fault.

## Not taken over

The Python checker also played faults beyond the limits, recoveries, a full store and the lock under load, which the audit has only as drills. Its limit on running backups is not in the audit at all.
The lab's upgrade also killed nodes at step hooks; the simulation cuts the power at every write of an upgrade.
