# Faulty memory could spoil a patch

It was on the list of known bugs (L16), and has never been seen.

**Cause.** A host makes a patch without having its bases, so it didn't try the patch. A bit that flipped in a match, in the patch or in the content
while the patch was made was stored with exit 0. Only a restore or `check --read-data` would have named it.

**What was tried first.** Between twelve backups of a changing file of 40 MiB, 195 bits of the cached signatures were flipped. Every backup restored,
and only sent more: those are sealed. It was then argued that a patch can't be tried without its bases. That was wrong.

**Fix.** Each patch is rehearsed after it has its name (`cut/patches/rehearsal.rs`). The host builds stand-ins for the bases, with the new bytes where the matches say
that the base has them, and noise elsewhere. It reads the bases' signatures again, and they must confirm those places. The reader's own code then applies the
patch to the stand-ins, and the result must have the region's name. Otherwise the backup fails, and says to test the memory.

**Test.** `whichever_bit_flips_a_patch_passes_only_if_it_gives_the_content` flips each bit of a patch, and of its matches' places, and compares the verdict with the
real bases. `a_bit_that_flips_while_a_patch_is_made_fails_the_backup` changes a chunk after it was named, since the first test passes if no backup calls the rehearsal.
No flip was produced in a running process.

**Cost.** A night on which every chunk of a 128 MiB file became a patch took 0.48-0.51 s of processor time, against 0.38-0.39 (three runs each, development builds). Other nights don't pay.

**What no program can close.** A bit that flips before the content is hashed looks like the file's own, and a second read would get it from the same page of the kernel's cache.
Memory with ECC closes that. This file once argued that a later flip can't be caught either, which was wrong: see [flipped-bit-is-confirmed](flipped-bit-is-confirmed.md).
