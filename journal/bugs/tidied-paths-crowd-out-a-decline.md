# Paths that were tidied once crowded out a steady decline

**Found by** an independent test of expiry, by a model. Release 0.6.0 didn't have it.

**How it showed.** Once 32 homes had each been tidied, a home that then lost a little each night was flagged with a snapshot that had 348 of its 400 files.

**Cause.** A job keeps at most 32 peaks, and took the deepest falls. A decline is at its shallowest just when the rules would expire its peak.

**Fix.** Every other place goes to the peaks that have had the most new lows. Without the cap, a job of a thousand homes would keep every backup for up to 180 days, so the cap stays, and with it a known issue.

**Test.** `a_part_that_declines_steadily_keeps_its_peak_though_dozens_of_others_were_tidied`.
