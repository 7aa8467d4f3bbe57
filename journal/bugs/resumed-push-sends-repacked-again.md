# A resumed push sent repacked chunks again

Found by an independent test of the fixes to the mirror, by a model.

**How it showed.** Collection repacks a backup before the mirror has it, and the push is stopped after 64 of 100 MiB. The next sends all 100, and the mirror keeps 164 until they expire.

**Cause.** Since [a fill charges hosts](fill-charges-hosts-data-to-admin.md), such a chunk's source is its host, so `rules::may_be_other` doesn't know the stopped push's copy for its own.
`those_that_differ` then compares through the committed manifest, which lacks that pack.

**Fix.** An errand carries the place of the stopped push's copy, and the comparison reads that first. An errand takes 72 bytes of scratch space in place of 64.

**Test.** `a_push_that_goes_on_sends_no_repacked_chunk_again`.
