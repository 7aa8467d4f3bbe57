# A part forgot its peaks

Scripts: `two-step-loss-holds-remnant`, `old-peak-hides-decline`. Found by an independent test of restores, jobs and
losses, by a model.

**How it showed.** With 100, 30, 7 and 8 files the remnant of 30 was held, 8 files mended the loss, and the whole copy
expired. And when a peak of 101 turned 31 days old, a fall from 100 to 12 in three nights went unseen.

**Cause.** A loss overnight dropped the part's peaks, and only one peak was kept for each measure.

**Fix.** A record keeps the highest amount, the highest after that, and so on, whether or not the part has a loss. Lower
steps within a sixteenth of each other are joined. A fall from the peak holds a snapshot of its own, unless a loss is
already measured from about as much. The parent stays held too, as it has the newest files.

**Test.** `a_loss_in_two_steps_holds_the_whole_as_well_as_the_remnant`, and
`a_part_is_lost_whenever_it_is_under_a_quarter_of_its_most_in_31_days`, which compares random courses with the rule.

Peaks still have 16 KiB of a record. If they don't fit, every part's highest go first.
