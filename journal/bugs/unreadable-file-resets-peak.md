# One unreadable file made a declining path forget its peak

Found by an independent test of jobs and expiry, by a model.

**How it showed.** A site fell from 100 files to 30 to 10. With one file unreadable on a night between, nothing was flagged or held.

**Cause.** The file became a part of its own, which changed the path's totals, and a peak with other totals was dropped.

**Fix.** The peak shrinks in proportion instead, and the whole one is passed on for when the missing part returns. Subtracting the part's
totals would raise false alarms where it is nearly everything.

**Test.** `losing::unreadable_files_leave_a_declining_part_its_peak`.
