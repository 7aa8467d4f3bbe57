# A merge didn't say that a host's credential lacked a key

**How it showed.** Both sides of a split cluster rotated one host's key. After the merge, the host's credential couldn't open the snapshots that were made under the other side's key.

**Cause.** The ledger keeps both keys, but a credential is a file with the keys that were known when it was written.

**Fix.** `cairn recover` names each such host, and `cairn host add` then writes a credential with both. Nothing can do that unasked. Only the admin can derive the keys,
and a rotation is made because a credential may be stolen, so new keys mustn't go to whoever holds an old one.

**Test.** `a_merge_names_the_host_whose_key_both_sides_rotated`, in the simulation.
