# Two former holders of a name had one label, and no command took it

Found by an independent test of hosts, by a model.

**How it showed.** A name had gone from Alice to Bob to a third customer. `undelete --host 'web (former)'`, meant for Bob, brought both back. `host add web-2`, as the manual said, then gave Bob the credential to Alice's
backups in three runs of six. It would do the same if another host was called `web-2` already.

Also, `snapshots --mirror --host 'web (former)'` listed nothing and exited 0. After a fill or a merge had listed that host's snapshots again, no command could hold, remove or take back the host. And a host or operator
of `web-2` was refused `latest --host web-2`.

**Cause.** The label was made for lists only. It wasn't unique, nothing led from it back to the host, and an undelete didn't say which label it had given.

**Fix.** Each host has a label that no other has, and `Hosts::id_of_label` is its inverse. Queries use it at every level, and commands from level 5, since those below are frozen. An undelete names the new label.
Whether a label is the caller's own is left to the ledger.

**Test.** `hosts::each_former_holder_of_a_name_has_a_label_of_its_own_which_commands_take`.
