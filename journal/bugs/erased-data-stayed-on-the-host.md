# Erased data stayed on its host

**Found by** an independent test, by a model.

**How it showed.** After an erasure, an undo point had the customer's file for a week, and the cache had its listings for up to four.

**Cause.** Nothing told the host.

**Fix.** From level 7 the ledger keeps a notice of each erasure, with its paths encrypted for the host. A backup clears the cache once for each. `cairn serve` names the earlier points that hold any of the files, and removes them when the erasure is final.

Two ways needed no stored field. A snapshot's record has only its last erasure and no time, so a second erasure would hide the first, and the points of a folder's next owner would go too. The audit record has only the first 484 bytes of the paths.
Removing a point at once was rejected: an erasure may be a mistake and can be undone, and a point may have a file's only copy.

**Test.** `serve::erased`.
