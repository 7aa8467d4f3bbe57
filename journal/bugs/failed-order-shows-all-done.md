# A failed order showed as 100% done

**How it showed.** A host that failed after it had written its files counted in full.

**Cause.** The percentage went by bytes alone.

**Fix.** A host that has failed counts for nothing, and only an order that every host has done shows 100%.

**Test.** `only_an_order_that_every_host_has_done_is_at_100_percent`.
