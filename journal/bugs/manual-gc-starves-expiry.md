# Frequent `cairn gc` kept anything from expiring

Scripts: `manual-gc-starves-expiry`. Found by an independent test of the core, by a model.

**How it showed.** Beside a `gc` that ran more often than `--collect-every`, nothing expired in eight periods.

**Cause.** The schedule went by the last round, and `gc` applies no rules.

**Fix.** Expiry has a timer of its own, which a new leader takes from the audit record.

**Test.** `collection::grace::collecting_by_hand_does_not_put_off_expiry`.
