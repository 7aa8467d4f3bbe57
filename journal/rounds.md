# Rounds, until the tree is that of one instant

## The problem

[The search](moving-names.md) finds a file that moves during a backup by keeping every name that any look has seen. So a busy server's snapshot has files that were deleted meanwhile, and
it can still [lose a file that is copied twice](recheck.md#where-no-fix-can-exist). With [a guide](following-changes.md) each of its sweeps also went over all that had changed since the backup began,
and over every folder with a file that was too new for a stamp.

The journal can say within milliseconds what has changed since the last question. A look over just that is short enough to meet no change at all.

## The rule

A *round* brings the last tree up to date, and drops the names that have gone. It counts if no folder changed between its start and that folder's turn, and it gave up no overwritten version.
That is the first look's own proof, so nothing new had to be argued. After 20 rounds, or about a second's work beyond the first round, the search takes the last tree for a first look's.

| Case | Options | Chosen |
|---|---|---|
| Files without stamps aren't in the index of names | Visit all their folders, as sweeps do. That is a twelfth of an hour's changes in each round | The pass notes their inodes and folders |
| A write in the tick of the last one may leave no event | Wait for a tick after each question, which lengthens the round | A file that was opened in that tick is read again by the next round |
| A folder is away at its turn, and back before the next round | | The next round is told of the last one's changes too |
| A large log grows all the time | Read it in each round. Or leave it, which loses a copy that was half made when it was read | It is put off, and read once after the last round |
| A large file is overwritten all the time | Read it once and go on without it. Later rounds could then drop a file that was copied into it | The search, which keeps names |
| A named file, a mount that comes or goes, a share, FAT | A rule for each | The search |
| Btrfs, or no journal | Each question costs a commit or a scan, during which folders change | The search |

## What it doesn't replace

The hope was to delete the fanotify watches. They stay. A folder of sessions with hundreds of changes a second outlasts every round, and so does a live database among the files. The search then needs its proof,
and root's walks of other file systems do too. So rounds add some 400 lines and remove none.

## Results

One run each, on 2.5 million files after 2,500 changes, on two cores of an overloaded machine. Half of the changes overwrite a file.

| Changes a second | Rounds | Sweeps | Processor s |
|---|---|---|---|
| 10 | 2 | 0 | 3.3 |
| 100 | 13 | 0 | 4.4 |
| 300, after 1,000 changes | 20 | 2 | 4.2 |
| The same by the search alone, as before | | Not counted | 61, and exit 3 |
| 1,000 | 5 | 11 | 102, and exit 3 |

In the last two rows the starved backup went over changes hardly faster than they came, and the search named 261 and 411 paths. Each sweep goes over all that has changed since the backup began,
so a search that is behind only falls further behind.
