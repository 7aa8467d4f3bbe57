# A restart just after a cut gives the lead to the site that lacks the new data

Open. Found by an independent test, by a model. Nothing is lost.

**How it shows.** Only the link between two sites is cut, and backups go on in the leader's site. The leader restarts within two minutes. Restores and backups then wait until the link is back,
also on hosts that reach both sites.

**Cause.** The other site still has its two seats. The restarted voter can't rejoin without hearing from one of them (rule 20), so its site and the witness have two votes of five. The other site and the witness have
three, and elect a leader. That marks the first site down, where all that was written since the cut lies, with its part of the index.

**Why it stays.** No choice of leader mends it, since the first site can't win.

| Way | Why not |
|---|---|
| Let the restarted voter rejoin on the witness's word | It may have an old disk, and have forgotten a commit that only the other site shares |
| Have the witness refuse the other site | Nothing would work at all, and the same would follow the real loss of a site |
| Pass Raft's messages and the nodes' reports through the witness | It would work for the ledger. But index servers and repair also call across the link, so "up" would have to mean something else for each caller |

**Test.** `sites::work_goes_on_if_the_leader_restarts_just_after_the_link_between_the_sites_was_cut` in `dev/sim` is expected to fail. It also checks that the backup restores once the link is back.
