# A loss behind a named symlink outlasts the data's return

Scripts: `loss-behind-link-never-ends`. Found by an independent test of the fixes to restores and retention, by a model.

**How it showed.** A named link dangled for one night, and was then pointed at the moved data. Every later night warned that the old place had lost all its data.

**Cause.** `Survey::new` follows moves by the parent's links alone, and the bad night's record has no link.

**Fix.** The record carries a link's last real path on for as long as it leads nowhere and a loss lies there (`Surroundings::broken_links`). The loss then
follows the link to its new place, and ends if as much is there.

**Test.** `a_loss_behind_a_link_that_led_nowhere_ends_when_the_link_leads_to_as_much_again`.
