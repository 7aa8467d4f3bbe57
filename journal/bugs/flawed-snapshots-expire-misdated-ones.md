# Incomplete snapshots expired the complete ones that a wrong clock had dated

**Found** by the full audit, under wrong clocks. By its code, 0.4.0 does it too.

**How it showed.** A job had three complete snapshots, and then one with a missing path and an emptied one. `forget --keep-last 2` kept only the last two.

**Cause.** The rules ran without the incomplete snapshots only among those with plausible dates. So nothing kept a misdated snapshot from being pushed out by worse ones.

**Fix.** Those runs are also made among all undamaged snapshots, whatever their dates. A series without a misdated snapshot keeps just what it did.

**Test.** `a_wrong_date_lets_no_worse_snapshot_take_a_complete_ones_place`.
