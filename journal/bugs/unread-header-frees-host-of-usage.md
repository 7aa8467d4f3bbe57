# A pack's unreadable header freed its host of that usage after a fill

Found by an independent test of the mirror, by a model.

**How it showed.** The push and the fill exited 0, and the host's 4 MB counted for nobody.

**Cause.** Only the header of a pack that collection wrote said whose each chunk was.

**Fix.** Without the header, a push asks the ledger's charges. **That is left open** for a pack of several hosts, and on a node without the catalog.

**Test.** It has no Rust test. The script that showed it no longer does.
