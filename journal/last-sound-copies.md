# Keeping the last sound copy of each flawed file

**The problem.** Nodes can't tell one flaw from another. If every snapshot of a job has some flaw, only the host's notes keep a file's last sound copy. They covered a thousand torn files, and [missed three kinds](bugs/last-sound-copy-has-no-note.md).

**The rule.** Every flawed path has a list of candidates, and all of them stay. The list has one snapshot where that is known. A run that overlapped the parent's is a candidate too. It needs no new stored field: further candidates lie under the keys that follow the path's hash.

| Option | Why not |
|---|---|
| Give unreadable files notes as torn ones have. A prototype did this in one line, and passed the bug's script | A backup without root, with thousands of files that it could never read, overflows the notes for ever |
| Don't count a loss as mended while a flaw lies in it | One file that can never be read would keep the alarm on |
| Let a folder's note point to a snapshot, and follow that one's notes later | Each backup with a note would have to list all of its host's snapshots |
| One shared list for all paths without a note | The files that can never be read would keep the candidates of torn ones alive |

**What keeps the store from filling.**

- Only a file that the parent has can make the parent a candidate.
- A record has a digest of the torn files without a note. If the next night's are the same, the parent had none of them sound.
- The notes go to the paths whose candidates are rarest. The first version gave them to saved files first. The property test then showed one unreadable lock file inheriting the shared list, and keeping it for good.

**What it costs.** Over a thousand torn files that differ each night stop expiry. Over a thousand files that can never be read keep one snapshot for each outage of their folder, since the host doesn't read a held snapshot's tree to see that it lacks them. Such a file can also inherit the shared candidates of others while over a thousand are missing, as seed 12 of the crowded test showed.

**The test** plays random nights of torn, unreadable and deleted files, and of unreadable and vanished folders. It checks that the newest record names each last sound copy, since the history that a loss keeps would otherwise hide a missing note.
