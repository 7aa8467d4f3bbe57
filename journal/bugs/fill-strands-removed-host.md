# After a fill, a host's removal couldn't be taken back

Found by an independent test of recovery and the mirror, by a model.

**How it showed.** A host was removed, and the cluster was filled from its mirror within the delay. Its snapshots were listed, `host add` refused its name, and `undelete --host` found nothing to bring back.

**Cause.** A fill lists every snapshot of the mirror, and only a snapshot that left the trash took a removal back.

**Fix.** From level 4, `undelete --host` also takes back the removal of a host whose snapshots are listed. At level 3 it says to remove the host again first.
We ruled out taking it back in the fill: a newcomer of that name would then get the old host's files without a word.
At first that left no event in the audit record, as a test of this fix by a model found.

**Test.** `a_removal_can_be_taken_back_after_a_fill`.
