# A standing flaw lets a torn file expire a whole one

**Found** by an independent test of jobs, by a model.

**How it showed.** A job had a harmless `<( )`. A file was torn on three nights, and those snapshots expired the last one that had it whole.

**Cause.** Expiry prefers snapshots without flaws, and that job has none.

**Fix.** From level 6 a record notes, for each file that it has saved with a flaw, the last snapshot that has it without one, and names those snapshots in the clear. Expiry spares them.
A note lasts until the file is sound, gone or accepted. Files beyond a thousand share one note, which names the snapshot from before there were so many, and which each takes along when it gets its own.

A test of this fix by a model found that a night on which the file or its folder couldn't be read ended that. The torn file that came back mended the loss, and had no note.
It now takes its note from the snapshot that was held for the loss, and expiry spares what a held snapshot names.

**Not chosen.** Counting a torn file as a loss needs no new field. But each loss keeps a whole history, and a busy machine tears another file every night.

**Cost.** A job that is always flawed keeps one more snapshot for each night on which a file began to be torn, while that file stays so. A file that was torn already when the level rose has no note.

**Tests.** `series::tests::tearing`.
