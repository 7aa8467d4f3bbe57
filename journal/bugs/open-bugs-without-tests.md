# Nine open bugs had no test

Six now have one that is expected to fail.

| Bug | What shows it |
|---|---|
| An assessment starts over | A mark of 11 waves repeats all 11 after the restart of a node that is no voter |
| One pack's copies take the last room | With 700 KB of room, a backup of 66 KB is refused once collection has copied a megabyte |
| A pack is sent twice | A server takes 320 seconds of the test's clock for a pack, and gets a second request. The starved node has no test |
| A fill charges nobody | A pack of two hosts has a rotten header during the push. Each is then charged 65,269 bytes of its 130,269 |
| An old doubt returns | The second recovery is one with `--anew` of a working ledger. By the code, the lineage keeps the doubt after the recovery's end, and the nodes report it again once the ledger has halted |
| Short-lived files on an overlay | 200 files give way to new ones at each opening. With 8 there is no flaw. The read of over 90 seconds has no test |

The overlay lies on tmpfs. On ext4, 8 such files were named too, probably because they got the numbers of removed ones, and other programs have a say in that.

Three stay without a test.

| Bug | Why |
|---|---|
| A growing log on a share under `--limit-read` | Only a speed shows it. The readings that it takes are [needed](busy-log-multiplies-limited-backup.md), so no count of them is wrong |
| The memory of 20,000 shrinking paths | It takes months of backups, and the peak is within a tenth of the limit, so the verdict could go either way |
| LVM's own RAID | It takes an emulated machine, and so minutes |
