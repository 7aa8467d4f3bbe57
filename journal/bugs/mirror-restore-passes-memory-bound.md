# A restore from a mirror took more than 128 MiB on two cores

Scripts: `mirror-restore-passes-memory-bound`. Found by an independent test of the known bugs, by a model.

**How it showed.** 60,000 files that had changed for ten nights took 129 to 145 MiB, and 101 from the cluster.

**Cause.** A mirror's reader keeps places and parts of the index, and each read of a folder took a thread, on top of a
read-ahead that was sized for a cluster.

**Fix.** On two cores it reads 8 MiB ahead, not 24, which slows a restore over a distant link. A folder gets 16 threads.
Bounding the bytes that are fetched in vain was tried first, and changed nothing here; it stays, since nothing else
bounded them.

**Test.** The script. No Rust test measures it.
