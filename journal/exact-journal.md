# Making the write journal exact

## The problem

[The journal](write-ahead-journal.md) was built so that only a start reads it, and the rest of the store went on as if each acknowledged shard were on its disk. Four bugs followed, and
[one lost a confirmed backup](bugs/failed-sync-deletes-journal.md) though every disk came back.

## Options

| Option | Verdict |
|---|---|
| Turn it off by default | The target's disks would be 97% busy again, not 35%. Old journals must be rescued exactly anyway, which is most of the work |
| Serve shards from a journal | Shards get a second home, which every read, removal and count must know |
| Mark the shards of a failed sync as unsynced | It leaves the moment between the failure and the mark, and shards that are in another disk's journal |
| Refuse every absence while any journal is left | A full node would stall the collection that could free it |
| **Prove each step** | Chosen |

## The design

- A journal goes only after each of its wanted shards has been found on a disk, and that disk has then synced.
- The node knows the ids that the last rescue left behind, and answers "unavailable" for just those.
- A flag beside the volume says that it depends on a journal. That costs the disk two syncs of its folder for each busy spell.
- A shard without parity skips the journal. Otherwise a power cut and one dead SSD would lose a backup whose disk is sound.

With parity, a power cut and the loss of more SSDs than the code bears still lose the last seconds of backups. That is beyond the tolerated faults, and [a recovery says so](proof-in-a-recovery.md).
