# Collection after a loss dropped the last copies of files

This is also `forgetting-damage-frees-intact-trash-at-once`.

**Found** by an independent test of collection after a loss, by a model.

**How it showed.** The `gc` of the guide dropped an earlier snapshot that the loss had also touched, though it had a quarter of the files that the listed one lacked. And once the damaged snapshot was forgotten, the next collection dropped the intact one, within the grace period of that forgetting.

**Cause.** `stand_ins` kept only intact snapshots, though a host's snapshots share most chunks, and took the hosts that are hit from the list alone.

**Fix.** From level 8 it keeps damaged ones too. A damaged snapshot in the trash counts as a hit for as long as its own grace period, lock or hold runs. It doesn't count beyond that, or it would keep itself for ever.

**Cost.** A forgotten snapshot with an unreadable tree hinders collection until its host's other damaged snapshots have gone too.

**Test.** `a_host_that_a_loss_has_hit_keeps_its_older_trash_until_its_damage_is_dealt_with` in the simulation.
