# Two nights with different losses expired the whole one before them

Found by an independent test of jobs and expiry, by a model.

**How it showed.** A spool was empty on 30 March, and the homes on the 31st. A week later March had only the snapshot without homes.

**Cause.** A loss counted only while its held snapshot was listed. Once the 30th had expired, the 31st passed for complete and replaced the
29th.

**Fix.** A snapshot [keeps its losses](../expiry-and-losses.md) whatever is forgotten. So after a held snapshot is forgotten by hand, the
complete ones before it go only as new backups replace them.

**Test.** `trading::two_nights_with_different_losses_leave_the_whole_one`.
