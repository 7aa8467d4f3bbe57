# Leaving things out without touching them

## Mounts

The walk asked for each name's status first, and then decided whether to leave it out. That one `stat` hung for ever on a silent
mount, even an excluded one. And `-x` compared device numbers, which differ for a Btrfs subvolume and are the same for a bind mount.

Now patterns are applied to the name and the type in the listing, and mount points come from the mount table. The walk looks each name up in
the set of the mount points' last names, and only on a hit asks `/proc` for the folder's real path and mount id. The id matters, because the table also
lists mounts that a later one hides, and `-x` would have left out a plain folder of that name. `statx` can tell a mount's root too, but only since
Linux 5.8, and not every file system answers it without its server.

A subvolume could have been named with exit 3 instead of entered. Then a backup of `/` on most Btrfs installations would never be complete.

A mount with a server is probed before it is entered. The first version did that on a thread ("Look again where folders changed, and keep
clear of hung mounts"), and passed its tests, whose server never reads a request. But once a FUSE server has read one, as `sshfs` does when its
network is gone, the kernel waits for the answer even after SIGKILL, and the process can't exit. So the probe is a child process, which closes what
it inherited. Hosts without such mounts never fork.

A mount can also fall silent after the probe. Reading every file of it through a child process would cost too much. Instead, a pass that makes no
progress has its mounts probed again, and starts anew without the silent one. With a `cairn mount` that was stopped while being read, the
backup ended after 90 s with exit 3, and named it.

## Patterns

The `ignore` crate compiles all patterns into one set of regular expressions over the whole path. Its memory grew with the patterns, and
building each path made a deep tree cost the square of its depth.

Patterns now form a tree with a step for each name, and each folder carries the steps that its path has reached. Plain names are looked up. Where
many globs leave one step, each is filed under its rarest piece of text, and one Aho-Corasick search finds the few worth trying. 100,000 patterns
of each of four shapes took at most 79 MiB for the whole backup. The matcher for one name is our own, because `globset` would compile a regular
expression for each glob. A property test holds the result to what `ignore` says.

`/a//b` and `/a/./b` could have been tidied instead of refused. But `$DIR/$SUB/*` with `SUB` unset would then exclude all of `$DIR`, silently.
