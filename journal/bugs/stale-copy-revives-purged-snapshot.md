# A recovery from an older copy of the ledger lists a purged snapshot again

Scripts: `stale-copy-revives-purged-snapshot`. Found by an independent test of the fix of
`recover-revives-purged-snapshot`, by a model.

**How it showed.** One node was off during the purge, and the others then lost their ledgers. `recover` listed the
snapshot, on hold, and it restored.

**Cause.** The nodes' notes of the purge are read, but `Ledger::succeeding` lists all that the older copy has, and then
drops the tombstones of whatever is listed.

**Fix.** None was tried yet.

**Test.** The script.

Open.
