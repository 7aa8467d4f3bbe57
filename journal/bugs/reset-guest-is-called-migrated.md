# A paused guest that was reset was called migrated

**Found by** an independent test, by a model.

**How it showed.** A guest that had once resumed from saved memory was paused and reset. Each backup was refused until it was resumed.

**Cause.** QEMU then reports `prelaunch` and a completed migration, as it does for a guest that has left and whose old QEMU was reset.

**Fix.** QEMU gives figures only for a migration outwards, which tells the two apart. After one outwards, libvirt is asked whether the guest is still its own, as [for a paused guest](paused-guest-is-called-migrated.md).

A search for errors that pass for an answer found seven more:

| Error | Was taken for | Now |
|---|---|---|
| Two of libvirt's messages, by their text | A job without data; a backup that has ended | The state is asked for again |
| Any failure of `backup-dumpxml` | No other program's backup is running | Only libvirt's description of its job counts |
| Another user's scratch folder can't be opened | Its backup has died | Only a missing folder counts |
| A process's open files can't be listed | It doesn't have a stopped guest's image open | The kernel is asked for writers too |
| The UEFI variables aren't there | The guest has never run | Only if it is off, and their folder is there |
| An NBD server falls silent under `--marked-only` | It refuses to map unmarked blocks, so a cut goes unchecked | Only its own error counts |
| `latest` can't read another job's tree | That job has nothing more | The job is named |

**Tests.** `moving::a_paused_guest_that_was_reset_is_saved_wherever_its_memory_has_been`, `libvirt::a_hold_that_libvirt_has_forgotten_is_released`, and `only_an_error_that_the_server_reports_is_a_refusal` in `nbd`.
