# After a killed lvremove, the clean-up and the volume's writes hung

Found by an independent test on real volumes, by a model.

**How it showed.** `lvremove` itself was killed while it had a thick snapshot's origin suspended. The clean-up's `lvremove` never ended, and nor did the host's writes to that volume.

**Cause.** LVM no longer counted the snapshot's `-cow` layer as part of the origin, so the refresh left it suspended.

**Fix.** The clean-up resumes that layer first, if it is suspended.

**Test.** It has none in the project yet. By hand in a guest, under a writer, it hung in two runs of two without the fix, and passed in one of one with it.
