# Checks that can fail

Several checks passed whatever the product did, or were never run, and nothing counted cost.

| Check | What was wrong | Now |
|---|---|---|
| Open bugs | A script marked as racy could end in any way, so it passed against `/bin/false` | A code counts only with the script's verdict line. All ten fail against `/bin/false` |
| The lost tree's script | Packs of trees became a kind of their own. The script didn't damage that kind, and called its bug mended | It damages both kinds |
| Fuzzers | None compiled, since the stand-in for the checksum lacked a new type | CI runs `clippy` on them |
| Planted bugs | The dry run matched only the text to replace. One plant named a test that had been deleted | It looks for the test too |
| The audit's planted loss | A short run fails for claims that it never met, so this printed `FAILED` whether or not it saw the loss | CI demands a snapshot that doesn't restore |
| The audit's load | With a settle time of five minutes, no file of a short run could be skipped or resumed | It sets one second |
| The drill of old images | It had failed since 0.4.0, whose hosts refuse a ledger that lacks their last snapshot | It demands that refusal, and then recovers |

## The audit in CI

The audit fails a run in which any claim was never tested. In a run of a minute several claims are tested only once, so CI would
fail now and then for no fault of the product.

| Option | Verdict |
|---|---|
| Run until every claim has been tested | The time has no bound, and a claim that can no longer be tested shows as a hang |
| Fail only for a broken claim | A load that does nothing would pass |
| `--short` excuses ten named claims that take a rare draw | Chosen. The other eighteen must be tested, and any broken claim fails |

The planted loss took 250 s, of which 180 were a wait for a health that couldn't come. The audit now stops waiting once a pack is lost, and
takes 60 to 70 s. In the first such run only two snapshots were damaged, so it now backs up a full pack first.

The open bugs take 330 s, nearly all of it waiting for an outage and a thin line. The new steps run beside them.

## Counting cost

Seconds can't be asserted on a busy machine. Requests are counted in the simulation, since real clients repeat and hedge theirs under
load. System calls are counted with `strace`, less the kinds that depend on the cores or on timing. Two sources of noise had to go.
While other tests have FUSE file systems mounted, a backup starts a helper that makes 3,000 failing calls of `fcntl`. And cargo's
`LD_LIBRARY_PATH` has the loader try over a hundred paths.

All system calls of the real programs against six nodes, in one run each, on files of 2,000 bytes:

| Command | 0.4.0 | 0.5.0, with debug assertions |
|---|---|---|
| A first backup of 10 files | 7,234 | 834 |
| A first backup of 2,000, with the helper | 42,392 | 33,148 |
| The same again, unchanged, with the helper | 6,321 | 6,478 |
| Its restore | 17,006 | 17,234 |

The first row is 0.4.0's search of `/proc`, which grows with the machine's processes. That is why one test bounds the whole of a small
backup, and not only the calls for each file. Both releases made 3 to 5 connections for the small and the unchanged backups, and 12 for the large first one.

## Not done

[One checker of real processes](one-checker.md) came later. CI doesn't run the audit's drills, or the fuzzers themselves.
