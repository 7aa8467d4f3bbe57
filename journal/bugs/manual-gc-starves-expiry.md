# Frequent `cairn gc` kept anything from expiring

Scripts: `manual-gc-starves-expiry`. Found by an independent test of the core, by a model.

**How it showed.** Beside a `gc` that ran more often than `--collect-every`, nothing expired in eight periods.

**Cause.** The schedule went by the last round, and `gc` applies no rules.

**Fix.** Expiry has a timer of its own, which a new leader takes from the audit record.

A later test by a model found that the leader read that record anew until its first expiry, and took each change of the policy for one. So a timer that changed `--max-backups` put expiry off again. The record is now read once.

**Test.** `collection::grace::neither_collecting_by_hand_nor_changing_the_policy_puts_off_expiry`.
