# While an old loss stood, a path's new data could drain away unheld

Found by an independent test of expiry, by a model.

**How it showed.** A folder of 1,000 files was cleared, got 200 new ones, and lost those over five nights. Every snapshot with them expired.

**Cause.** Only the highest peak was followed, and that had its loss already.

**Fix.** The peak since the part's last loss is followed too.

**Test.** `losing::what_has_come_since_a_loss_is_missed_though_it_goes_slowly`.
