# After the loss of a small site, any restart stopped the cluster

Found by an independent test of the known limits, by a model.

**How it showed.** With two nodes in each site, one site was lost, and the witness restarted over two minutes later. Nothing answered until the site was back.

**Cause.** A restarted voter must hear three of the other four (rule 20). The lost seats had no free node to move to, so two stayed empty for good.

**Fix.** If only three nodes are left once the absent voters have had their two minutes, those three become the only voters. That holds without sites too. A restart within the two minutes still waits for a fourth voter.

**Test.** `sites::after_the_loss_of_a_site_whose_seats_have_nowhere_to_go_each_voter_may_restart` in `dev/sim`.
