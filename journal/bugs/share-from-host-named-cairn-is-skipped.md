# A share from a server called `cairn` was saved empty

Found by an independent test of the known bugs of hosts, by a model. It exited 0 without a word.

**Cause.** Any FUSE mount whose source began with `cairn:` was taken for `cairn mount`.

**Fix.** That takes the bare type `fuse`, and a snapshot's id after the colon. Mounts of earlier releases still match.

**Test.** `a_share_from_a_server_called_cairn_and_an_automounter_hold_data` in `host/source/src/mounts/table.rs`.
