# An erasure left a view that had changed

Found by an independent test of the known bugs, by a model.

**How it showed.** A home and its jail were both named, and a log grew between the two visits. The jail kept the files, with exit 0.

**Cause.** An unrecorded view was known only by an identical listing.

**Fix.** Each other named path is compared entry by entry, and is named with exit 3 if it shares one.

**Test.** `a_view_that_was_named_as_a_path_is_named_though_its_listing_differs`.
