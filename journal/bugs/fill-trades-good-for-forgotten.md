# After a fill, forgotten snapshots took a good one's place

Found by an independent test of the known issues, by a model.

**How it showed.** The admin forgot three nights that ransomware had spoilt. After a fill they were listed again, `latest` restored the noise, and the rules expired the good night.

**Cause.** The fill dropped the date on which a mirror's row was forgotten, and the row's host.

**Fix.** From level 5 the command `FillSnapshots` has both. A forgotten snapshot goes to the trash. Its grace period and lock begin anew, since the mirror's dates are by a clock that the new ledger can't vouch for.

**Test.** `mirror::successors::a_fill_puts_forgotten_snapshots_in_the_trash_and_excuses_them_from_the_quota_until_they_have_gone`.
