# A member that couldn't list its guests told the cluster nothing

Found by an independent test, by a model.

**How it showed.** Its job exited 1, but no job was shown as failed, so `--end-after` could expire the guests that had moved there.

**Cause.** The failure went only to the series that this machine had saved last.

**Fix.** It also goes to a job that stands for the machine's guests. That has no snapshot, so it counts as a run of all the host's series. The failure of a guest that is new to the machine goes there too, and the next run without either dismisses it.

**Test.** `the_cluster_hears_of_a_member_that_cannot_list_or_reach_its_guests_until_it_can`.
