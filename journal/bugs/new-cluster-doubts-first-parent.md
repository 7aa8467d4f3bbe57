# A backup just after a cluster's start doesn't trust its parent

Open. Found when `renamed_mail_costs_little_and_every_reader_gives_it_back_once_its_first_snapshots_are_collected` failed in 38 of 96 runs.

**How it shows.** Two backups of 2,000 files follow each other as soon as `cairn dev` is ready. The second receives 35 kB in place of 1, and sends its listings whole: 163 kB in place of 30. Its snapshot is sound.

| Second backups that did so, of 12 | 0.4.0 | 0.5.0 |
|---|---|---|
| Both at once | 9 | 8 |
| A pause of 1.5 s before the first | 0 | 0 |
| A pause of 1 s between them | 0 | 0 |

So the fault is older than the flaky test. A first backup of fresh files took longer in 0.4.0, which probably hid it.

**Cause,** by reading only. A node's first round of repair reports a gap until its recount, the leader then doubts the node's groups (rule 21), and a parent in doubt is looked up chunk by chunk. A backup that reads its
unchanged files again just after a restart may have the same cause.

**Wrong guess.** The walk's later looks, which a folder that is touched during the backup brings on, cost only a kilobyte more.

**Test.** There is no expected failure, as it is a race. The tests of commands wait 1.5 s after a cluster's start; remove that wait with the fix.
