# A thousand lasting flaws hid a home that became unreadable

Found by an independent test of jobs and expiry, by a model.

**How it showed.** The home was no loss, and after a week no snapshot had it.

**Cause.** Only the flaws that the report lists were followed.

**Fix.** A pass keeps a hash of each flawed path. If the list has overflowed, it compares the new tree with the parent, and follows each
missing path that has such a hash. Past 900,000 flaws, every missing path counts.

**Test.** `losing::a_flaw_that_is_not_among_the_listed_ones_is_a_loss_too`.
