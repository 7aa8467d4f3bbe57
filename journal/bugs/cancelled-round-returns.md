# A cancelled round returns with its grace

**Found** by an independent test of collection, by a model. It is still open, and the script `cancelled-round-returns` shows it.

**How it shows.** `gc --grace 0s` is cancelled once it has a bookmark. The next `gc` finishes that round first, and frees a stopped backup's uploads within their grace period. No snapshot is harmed.

**Cause.** To cancel a task is only to drop it, so the bookmark stays. A new leader can't tell it from that of a round which a fault has interrupted, and which must keep its options.
No fix was tried. The cancellation would have to be noted with the bookmarks.
