# Faults in saving a running guest's next start

**Found** by an independent test of the saving of guests' parts, by a model, before any release had it.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `next-disk-fails-running-guest` | A write to a disk for the next start failed the whole backup | It was checked like a stopped guest's disk | The keeper names it, and it alone counts as torn |
| `skipped-disk-is-saved-as-next` | A skipped disk's successor was saved | Only the name with `-next` was compared | Its target is compared too |
| `replaced-disk-is-a-loss-for-good` | `vda-next.raw` was a loss once it had become `vda.raw` | It was judged like any part | It is no loss if `vda.raw` hasn't fallen from its size |
| `absent-optional-disk-exits-3` | Exit 3 on every night | `startupPolicy` was ignored | An optional disk that is known to be missing is passed over |
| `added-disk-breaks-restored-definition` | libvirt refused the restored definition | It derives a drive's missing address from its name, even if that one is taken | A drive keeps its address unless a live device has it |
| `installed-guest-exits-3-every-night` | An installer's deleted kernel was a flaw | The files to boot came from the live definition | They and their command line come from the next one |

**Cost.** A successor that was detached unused was no loss either, [until its image was recorded](deleted-next-disk-is-no-loss.md).

**Tests.** Those in `crates/cairn/tests/vm/next_start.rs`.
