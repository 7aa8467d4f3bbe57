# A mirror kept only the forged copy of a chunk

Scripts: `mirror-keeps-only-wrong-copy`. Found by an independent test of the known bugs, by a model.

**How it showed.** The mirror had one host's wrong bytes. Another host uploaded the right ones, collection repacked them
before the next push, and no push sent them.

**Cause.** A repacked copy was taken for the mirror's if it was as long.

**Fix.** Collection keeps two copies of a chunk only if they differ, so a push sends the cluster's copies whenever the
mirror has fewer. That left the case where the forgery had gone from the cluster too. So the ledger notes the latest upload that it has
retired, and a manifest the first writers that were still open. If an upload may have been repacked unseen, the push reads the mirror's copy of each chunk that was repacked since
the last one, and sends those that differ.

Comparing origins was ruled out: a host with faulty memory uploads both copies. So was comparing only after a check has rejected a pack:
a forgery can be collected unnoticed.

**Cost.** Such a push reads what was repacked, from the cluster and from the mirror. That is every push below level 4, or while a pack is lost.

**Test.** `reading::checking::a_mirror_with_a_forged_chunk_gets_the_true_one_though_that_was_repacked` and
`mirror::forgeries::the_true_chunk_is_sent_though_it_was_uploaded_and_repacked_between_two_pushes`.

A successor's first push compares nothing that was repacked, since after a fill that would be the whole mirror. Nor does any push go back over what 0.3.0 has
passed. `check --read-data --mirror` finds both.
