# While an old loss stood, an empty night took a full one's place

Found by an independent test of jobs and expiry, by a model.

**How it showed.** A small path left a job in February, and nobody accepted that. On 31 March the homes were empty for a night. The monthly
rule kept only that snapshot of March.

**Cause.** The rules were applied to all snapshots and to those without any loss, so all snapshots with some loss were equals.

**Fix.** Expiry and the daily floor compare [the sets of losses](../expiry-and-losses.md). A job with several standing losses keeps more
snapshots.

**Test.** `trading::an_old_loss_lets_no_empty_night_take_a_full_ones_place`, and the random histories beside it.
