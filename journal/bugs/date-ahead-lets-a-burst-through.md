# One date ahead let a burst through

An independent test, by a model, suspected this from the code, and a unit test showed it.

A leader with a wrong clock dates one snapshot some days ahead. Once that day has come, the right dates after it seem to go back, and so counted as wrong.
The rule that spares what a burst pushes out looked only at plausible dates, so a burst could then expire the snapshots of those days at once.

That rule now also looks at all snapshots whose dates are past. The test is `one_date_ahead_lets_no_burst_through`, in `cairn-upkeep`.
