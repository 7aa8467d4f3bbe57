# `restore --delete` takes time by the square of the bind mounts

Scripts: `delete-takes-square-of-mounts`. Found by an independent test of the fixes to restores, by a model.

**How it showed.** 10 s with 2,000 jails that show `/usr`, and 38 s with 4,000.

**Cause.** The fix of `delete-through-link-into-mirror` listed all paths of a folder once for each mount that shows it.

**Fix.** They are listed once.

**Test.** None in Rust, since only the time differs.
