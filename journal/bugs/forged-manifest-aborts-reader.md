# A made-up length in a remnant of the ledger aborts the program

Found by the fuzz target `mirror`.

**How it showed.** The decoder asked for more memory than there is.

**Cause.** `imbl`'s maps reserve room for as many entries as the input claims.

**Fix.** None was tried yet.

**Test.** The fuzz target, within three minutes.

Open.
