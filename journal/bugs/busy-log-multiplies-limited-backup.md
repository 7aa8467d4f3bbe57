# A busy log made a backup under `--limit-read` ten times as long

Found by an independent test of the fix for growing files, by a model.

**How it showed.** With a log that grew as fast as the limit, 8 s became 93 s.

**Cause.** [Its growth is read three times](grown-file-is-saved-torn.md), each was charged to the limit, and the log grew meanwhile.

**Fix.** On a local disk those readings aren't charged, since the bytes have just been written and are normally cached. On a share they
still are.

**Test.** `pace::waived_bytes_put_off_no_reading` covers the accounting only.

On a share those readings cross the network, which is what the limit is there to spare. Waiving them would break the limit, and skipping them would let a torn file pass.
