# An earlier release's leader took a shorter delay unasked

**Found** by an independent test of the mirror, by a model.

**How it showed.** During an upgrade, the new program's `push --purge --delay 0s` dropped an archive's only copies without `--yes`.

**Cause.** The leader asks for that consent, and one of 0.7.0 knows nothing of it.

**Fix.** If the leader doesn't know `ListMirrorDelays`, the command compares `--delay` with the mirror's manifest. It needs `--yes` for a shorter one, or if it can't read a mirror that the cluster knows.

**Cost.** Until the leader is upgraded, a timer that names `--delay` for a folder which only the nodes reach is refused. An old node that becomes the leader during a push isn't noticed.

**Test.** It was checked by a script against the program of 0.7.0. The Rust tests have no earlier program to run.
