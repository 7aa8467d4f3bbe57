# A made-up length in a remnant of the ledger aborts the program

Found by the fuzz target `mirror`.

**How it showed.** The decoder asked for more memory than there is.

**Cause.** `imbl`'s maps reserve room for as many entries as the input claims.

**Fix.** The library's support for `serde` is turned off, and all its maps, sets and vectors are read through those of `std`. The bytes are the
same. A field that doesn't go that way doesn't compile.

**Test.** `fourth::a_made_up_length_is_refused_wherever_it_stands`, over a state and a remnant.
