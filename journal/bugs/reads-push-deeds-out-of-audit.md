# Reads pushed the admin's deeds out of the audit record

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** After 6,000 listings with a read-only token, on a server that had the admin's credential, the record had lost all that the admin had done.

**Cause.** A server's reads are events of its credential, and a credential's oldest events made room.

**Fix.** From level 5 its oldest read makes room, while most of its events are reads.

**Test.** `reads_push_out_no_deeds_of_the_same_credential`.
