# A resumed push sends repacked chunks again

Open. Scripts: `resumed-push-sends-repacked-again`. Found by an independent test of the fixes to the mirror, by a model.

**How it shows.** Collection repacks a backup before the mirror has it, and the push is stopped after 64 of 100 MiB. The next sends all 100, and the mirror keeps 164 until they expire.

**Cause,** by reading. Since [a fill charges hosts](fill-charges-hosts-data-to-admin.md), such a chunk's source is its host, so `rules::may_be_other` doesn't know the stopped push's copy for its own.
`those_that_differ` then compares through the committed manifest, which lacks that pack.

**Fix.** None was tried yet. The comparison could read at the place that the held entry gives. We kept the earlier fix, since this costs only space, and that bug gave wrong usage.
