# Keeping the peak of a path that shrinks

**The problem.** A path is flagged once it has under a quarter of its peak. By then the rules may have expired the peak. Release 0.6.0 kept it if the fall looked like a decline, by three tests, and [each test left a gap](bugs/decline-with-pauses-expires-peak.md).

**The rule.** A flagged path should still have its fullest snapshot of the last 90 days, however it shrank. Nothing tells the first night of a decline from tidying, so the peak is kept from the first fall.

| Option | Extra snapshots | Why not |
|---|---|---|
| Keep the fullest one only once the path is flagged | None | It has expired by then |
| The exact fullest of a sliding window | Every night of a steady decline, up to 90 for each path | It overrides the policy |
| Only the highest peak, for 90 days | One | A decline that begins on day 85 loses its start on day 90 |
| High-water marks in the clear | In a prototype's model, 0.4 for 10 paths and 40 for 1,000 | It promises only half of the peak |
| **The peaks since this quarter and the last began, and the highest** | At most three by size in the seeded test | Chosen |

A peak stays through the quarter after that of its last new low, so a decline of a year still keeps its start.

**What it costs.** A path that was tidied once keeps one more snapshot for 90 to 180 days, which 0.6.0 avoided. A job with a thousand paths has a peak on every night, so only the 32 deepest stay. A shallow decline among more than that is still a known issue.

## Why the cap stays

The known issue could be closed without a new format, by sparing every peak, or by expiring nothing of the last 90 days while a job has over 32. The second keeps all that the first does.

**No exact rule keeps less than the first.** Let each of N paths lose one file, each after another backup. Any of them may go on to fall below a quarter, and nothing yet tells which. Only the backup just before a path's first fall is sure to be its fullest, as the path may have grown until then. So all N snapshots must stay, and a job with more paths than backups keeps every backup.

That is the usual job of a server whose homes are named one by one. In the model of `series/src/tests`, each path wavered by up to 0.5% a backup for 120 days, under `--keep-daily 7 --keep-weekly 4`, and none lost anything:

| Paths | Backups | Stay with the cap | Stay without it | Their records with it | Without it |
|---|---|---|---|---|---|
| 100 | 120 | 30 | 75 | 106 KiB | 297 KiB |
| 1,000 | 120 | 27 | 120 | 759 KiB | 3.8 MiB |
| 1,000 | 480 | 26 | 434 | 837 KiB | 15.8 MiB |

- It raises no alarm, but it overrides the policy without a word, and the store keeps all that has changed in months.
- A host's records may take 32 MiB. At 37 KiB each that is under 900 snapshots, so an hourly job would have its backups refused after about five weeks. That is a projection from the last row.

So it would trade the first few files of a slow decline for all later backups, and wasn't built. Even 32 [filled a host's room](bugs/kept-peaks-fill-hosts-records.md), so they now give way to its backups. Either way, a loss says when its own peak is gone.

| Another way to close it | Why not |
|---|---|
| Keep the lists of paths and peaks in the snapshot's chunks | The records would shrink, but the 434 snapshots above would still keep all their data |
| Let a snapshot with nearly as much stand for the peak | Paths that each fall further than that, on different nights, still need one snapshot each |
| Keep only the one path of a peak's snapshot | It isn't shown to fill the store, and is untried. It keeps up to three old versions of every path that wavers, in a snapshot that is made of parts of others. Marking, mirrors, erasure and restores would all have to learn that format |

`--keep-within 90d` gives the exact promise to whoever has the room.
