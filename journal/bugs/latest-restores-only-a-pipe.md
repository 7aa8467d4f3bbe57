# `restore latest` brought back only a piped dump

Scripts: `latest-restores-only-a-pipe`. Found by an independent test of restores, by a model.

**How it showed.** After `pg_dump | cairn backup /dev/stdin`, `restore latest` exited 0 with that one file, though the host had a job of files. A note named that job.

**Cause.** The refusal asked whether the snapshot was made by `--stdin-from-command`.

**Fix.** A snapshot all of whose paths are descriptors counts as a command's output too.

**Test.** `reading::latest::a_piped_dump_does_not_stand_for_the_host`.
