# `--delete` removed a mirror, and a node's shards

Also: `second-delete-takes-shards`.

**Found by** an independent test of restores, by a model.

**How it showed.** A restore from a mirror that lay inside the target deleted that mirror first. On a host that had become a node, one run removed the `label`, and the next the shards.

**Cause.** Only the shards' own folders were spared, by a label that wasn't.

**Fix.** Nothing is deleted in or below a folder that has a disk's label, a ledger's identity or a mirror's first manifest. An error while looking for one spares the folder too, and is named.

**Test.** `reading::covering::a_mirror_and_a_nodes_folder_are_spared_whole`.
