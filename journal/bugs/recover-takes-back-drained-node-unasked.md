# `recover` took a drained node back unasked

A lead of an independent test of recovery, by a model.

**How it showed.** Drained nodes had gone on with an earlier ledger. `cairn recover --anew --yes` made them members again, with the hosts and operators of their ledger, if the
admin's credential still had their addresses. Otherwise it refused until they were named.

**Cause.** To be asked at all counted as being named with `--node`.

**Fix.** The plan lists the nodes that it takes back, and the command refuses unless `--node` names each.

**Test.** `old_copies::drained_nodes_that_went_on_are_taken_back_only_by_name`.
