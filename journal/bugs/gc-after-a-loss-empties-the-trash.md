# The advice after a loss could destroy a host's last intact snapshot

**Found** by an independent test, by a model, from the code.

**How it showed.** The guide said to run `cairn gc`, and later `cairn gc --grace 0s`. Both empty the trash, which may have an intact snapshot that expired just before the later ones were damaged. So did the nightly round.

**Cause.** Expiry spares an intact snapshot once the damage is known, but nothing looked at what had expired already.

**Fix.** From level 7, `Discard` passes over a snapshot from before the last loss while its host has a damaged one on the list, or the loss isn't assessed. It passes over all while data is out of reach.
Snapshots that are damaged themselves, or that an erasure has replaced, still go. A grace of zero still empties everything, and neither the guide nor the error about an unreadable tree advises it now.

| Other way | Why not |
|---|---|
| Skip `Discard` while anything is damaged | One old damaged snapshot would keep every host's trash for ever, and fill the store |
| Keep all of that host's trash | It would grow each night. What was there at the loss can't |
| Warn in the guide | The schedule reads no guide |

**Test.** `a_host_that_a_loss_has_hit_keeps_its_older_trash_until_its_damage_is_dealt_with` in the simulation.
