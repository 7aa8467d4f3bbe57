# An item of a list spoilt the snapshot, or was dropped

Also: `list-through-dev-stdout-loses-items`.

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** An empty item made the folder of dumps unreadable, with exit 0. A lister that opened `/dev/stdout` lost the items before that.

**Cause.** Names weren't checked. The lister printed into a file, which opening truncates.

**Fix.** An empty item is a mistake in the file, and any other item that no file can be named after is a flaw. The lister prints into a pipe.

**Test.** `jobs::endings::every_item_is_saved_or_named`.
