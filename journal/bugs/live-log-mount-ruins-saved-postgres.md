# A mount that was read live ruined a saved PostgreSQL

Found by an independent test of the known bugs, by a model. A job stopped the server for its snapshots, but `pg_wal` was a plain ext4 below the named folder. It was read hours later, the job exited 0, and the
restored server didn't start.

**Cause.** A mount below a named path that couldn't have a snapshot got only a warning.

**Fix.** The walk compares the ctime of each file and folder that it reads there with the time before the snapshots. A later one flaws the mount, unless the job lists it in
`read_live`. The flaw is the mount's, since a deleted file shows only in its folder. Flawing every live mount would raise an alarm each night for `/boot`. Scratch space and containers' overlays don't count.

**Cost.** A job with a busy share or tmpfs below its paths exits 3 until it lists that. Before its snapshots, a job waits for the next step of its mounts' timestamps, so that the writes of `before` don't count.
That takes up to 20 ms, or two seconds with FAT or a share. A write that moves no ctime, as to a
mapped page that is dirty already, goes unseen, and so does one on a server whose clock is far behind.

**Test.** `cluster/jobs/live_mounts.rs`.
