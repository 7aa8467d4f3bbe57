# An erased database's rows stayed in a journal with a header of zeros

**Found by** an independent test of erasures, by a model.

**How it showed.** With `journal_mode=PERSIST`, an exclusive lock or an open transaction, `erase` of the database exited 0, and its `-journal` still restored with the rows.

**Cause.** It asked whether SQLite would apply the journal, which suits a restore. The old pages are there either way.

**Fix.** For an erasure, a journal that begins with zeros and is longer than its header counts too.

**Test.** `so_is_a_journal_whose_header_sqlite_has_zeroed`.
