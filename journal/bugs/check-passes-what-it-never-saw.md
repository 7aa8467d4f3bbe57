# A check passed a snapshot that it had never seen

**How it showed.** An independent test, by a model, kept three nodes down for the first 35 s of a check. It exited 0 over a snapshot that didn't restore.

**Cause.** The visit gave up on a silent listing, and skipped all beneath it. A snapshot was reported only if a second walk
found a path to name, and by then the listing could be read.

**Fix.** A snapshot above any chunk that was out of reach is unchecked, whatever the second walk finds. So is one whose listing
was missing at the visit and has come back, and one with a patch that couldn't be applied for silent nodes. The check of a mirror
shares this code.

**Test.** `a_snapshot_whose_listing_comes_back_after_the_visit_is_unchecked`, in `crates/host/check/src/tests.rs`.
