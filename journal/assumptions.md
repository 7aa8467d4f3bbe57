# What the code assumes of Raft, disks, TLS and the erasure code

These had been checked only from memory. Each was then compared with its source. Two disk assumptions were false, and
are fixed. "Rests" means that no source that was opened promises it.

## Raft

The sources are Ongaro's thesis (the LaTeX and errata in `ongardie/dissertation`), `raft.tla` in `ongardie/raft.tla`, and
`doc.go` in `etcd-io/raft`. The conference paper wasn't opened. Paths are under `crates/raft/src`.

| Assumption | Where | Source | Verdict |
|---|---|---|---|
| One vote a term, for a log at least as new by (term, index) | `handle_vote` | `raft.tla`, `HandleRequestVoteRequest` | Holds |
| Only an entry of the leader's own term commits by count | `advance_commit` | `raft.tla`, `AdvanceCommitIndex` | Holds |
| A follower truncates only at a conflict, and commits only what matched | `absorb_entries` | `raft.tla`, `AppendEntries` and its handler | Holds |
| A newer term is taken first, and stale responses are dropped | `handle_response` | `raft.tla`, `UpdateTerm`, `DropStaleResponse` | Holds |
| Term and vote are synced before any message. A leader may send entries while it syncs them | `poll_calls`, `Barrier` | `doc.go`, step 2 | Holds. The leader counts only what it has synced |
| Term, vote and log survive a restart | `recovery.rs` | `raft.tla`, `Restart` | Not assumed. Rule 20 is in none of these sources, and rests on [raft.md](raft.md) |
| Joint consensus: both majorities, in force once logged, one change at a time | `voters.rs`, `change_voters` | Thesis, `membership/arbitrary.tex` | Holds |
| The single-server membership bug doesn't apply | `change_voters` | The errata. The post that they link was read as quoted in "Notes on Raft's Reconfiguration Bug" | Holds twice: changes are joint, and wait for a commit in the leader's term |
| A dismissed node leads or stands until that commits, and doesn't count itself | `stand`, `reached` | Thesis, `membership/availability.tex` | Holds |
| Dismissed nodes don't unseat the leader | `handle_pre_vote` | The same: a pre-vote alone isn't enough | Holds. A voter that hears its leader refuses |
| A read needs a commit in this term, a later round of beats, and the machine to catch up | `confirm` | Thesis, `clients/clients.tex` | Holds, with no clock |
| A retried command may apply twice | `propose` | The same | So it may. Raft keeps no sessions, and leaves that to the ledger's commands |
| The applied index is as volatile as the machine | `keep_applying` | The errata, figure 3.1 | Holds |
| A snapshot keeps its voters, and one of a known prefix keeps the entries after it | `absorb_page`, `compact` | Thesis, `compaction/memsnapshot.tex` | Holds |

## Disks

The man pages are those of Linux man-pages 6.03.

| Assumption | Where | Source | Verdict |
|---|---|---|---|
| `fdatasync` saves the size too, and flushes the device's cache | `env/src/os.rs` | fsync(2) | Holds. The page excepts old kernels and little-used file systems |
| A name needs a sync of its folder | `Disk::replace`, `shelf` | fsync(2) | Done, except for the parents of a new node's folder |
| A rename is atomic across a power cut | `Disk::replace` | rename(2) promises it only to running processes. The kernel's `ext4/journal.rst` makes metadata updates atomic | Holds on ext4, and rests elsewhere |
| The snapshot that a voter loads has a durable name | `raft/src/storage.rs` | fsync(2) | **False; fixed** |
| After a failed sync the pages stay readable and clean, and the next sync succeeds | `File::sync`, `world` | The kernel's VFS documentation, "Handling errors during writeback"; LWN 718734 | Holds. Raft starts a new file, and the shelf a new volume |
| A sync at start makes a volume's tail durable | `shelf/log.rs` | The same | **False; fixed** |
| A punched hole zeroes only its range and keeps the size, or else the call fails | `Log::compact` | fallocate(2) | Holds. A failure is ignored |
| A torn write spares the bytes in its sector that it doesn't change | Raft's log, volumes | None | Rests. Checksums show the damage, and other nodes mend it |

**The snapshot.** A voter is killed between a snapshot's rename and the folder's sync. It restarts, loads that snapshot,
and renames a new log into place. A power cut keeps only the second rename. The log then builds on nothing, and an only
voter needs `cairn recover`. A process now syncs the folder before its first log.

**The tail.** A sync fails, and the process dies before it cuts the volume back, or that fails too. The restart lists the
tail from the page cache. The first guess was that this costs only unacknowledged shards. But the tail may be a
compaction's copy, which displaces the acknowledged original, and the original is then deleted.

| Option | Verdict |
|---|---|
| Drop the cached pages, and scan what the disk has | It writes nothing, but posix_fadvise(2) says that the advice isn't binding |
| Write the tail's sound records again, then sync | Built. It costs a start about 64 MiB of writes at most for each volume that its table doesn't cover. A disk too full to overwrite gets only the sync |

Both were reproduced on the simulated disk, and neither on a real one.

## TLS

The sources are rustls 0.23.49, tokio-rustls 0.26.6, rustls-webpki 0.103.17, aws-lc-rs 1.20.0 and aws-lc-sys 0.48.0.
Paths under "Where" are in `crates/net/src`.

| Assumption | Where | Source | Verdict |
|---|---|---|---|
| A caller's certificate is reported only once it has proved its key. Without one it is a stranger | `established` | rustls `server/tls13.rs` | Holds |
| Only a node can pose as a server | `identity.rs` | rustls `webpki/server_verifier.rs`, `verify.rs` | Holds, by name and by key usage |
| Extended key usage is enforced | `Authority::issue` | webpki `verify_cert.rs` | Only if the certificate has one. Each that is issued does |
| The first DNS name is the principal | `principal_of` | webpki `cert.rs` | Holds, as the authority writes every name. `connection.rs` checks the node's number |
| ALPN keeps versions apart | `tls.rs` | rustls `server/hs.rs`, `client/hs.rs` | Only between peers that both name a version, as Cairn's do. One that names none is accepted |
| A long AES-GCM connection changes its keys | `crypto.rs` | rustls `crypto/aws_lc_rs/tls13.rs`, `common_state.rs`, `conn.rs`; tokio-rustls `common/mod.rs` | Holds: every 2^24 records, without a failed write |
| Our X25519 refuses an all-zero secret | `Exchange::complete` | aws-lc-rs `agreement.rs`; aws-lc `p_x25519.c`, `curve25519.c` | Holds, and now has a test |
| A cut connection can't pass for a whole message | `frame.rs` | rustls `conn.rs` | Holds. Frames have lengths, and any end of the stream is an error |

## The erasure code

The source is rusty_erasure 0.4.3, with its `core` and `accel` crates. The code is `crates/store/src/erasure.rs`.

| Assumption | Source | Verdict |
|---|---|---|
| Any k shards rebuild the rest, for every allowed code | `compat::reed_solomon_erasure_matrix` | Holds. It is a Vandermonde matrix on distinct points, times the inverse of its top. It isn't `Matrix::reed_solomon`, which is singular for some codes |
| A parity row doesn't depend on how many there are | The same | Holds |
| Building a coder can't fail | The same: k and m from 1, and 256 in all | Holds. Settings and shard headers allow 32 |
| Outputs are overwritten, and wrong lengths or counts are errors | `Coder::encode`, `Coder::recover` | Holds. Rebuilding checks no content, so block sums must |
| Every CPU gives the same bytes | `accel/src/x86.rs`, `lib.rs` | Chosen at run time. A new test compares the kernels that its machine has, on all 465 codes with parity and several data shards. Only x86-64 was run |
