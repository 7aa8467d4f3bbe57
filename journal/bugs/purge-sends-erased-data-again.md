# A purge sent erased data to the mirror again

Found by an independent test of the mirror, by a model.

**How it showed.** A pack was missing there, and three purges left all the erased chunks.

**Cause.** A push sent all of a damaged pack again, in case a forgotten snapshot needed it.

**Fix.** It sends only marked chunks if no unmarked snapshot stays.

**Test.** `a_purge_that_mends_the_mirror_sends_no_erased_chunk`.
