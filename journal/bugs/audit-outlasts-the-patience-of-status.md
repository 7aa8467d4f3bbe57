# The audit kept the nodes down for longer than `status` waits

**Found by** continuous integration, on a machine with a load of 300.

**How it showed.** Two calls of `status` failed with "the cluster has no leader; every node answers".

**Cause.** The audit cut the power of eight nodes one after another, and each cut unmounts and mounts two file systems. The fault was drawn to last five seconds at most, and took 21.
`status` gave up after its documented 15 seconds, just as the nodes returned. They had a leader 0.3 seconds after the last had started.

**Fix.** A fault of more than two nodes strikes them all at once, and the time that this takes counts towards its length. If such an outage lasts over seven seconds all the same,
a command that met it and found no cluster is run again. Any other failure counts as before, and so does that of the second try. A backup isn't run again.

**Reviewed** by a model that wrote neither this change nor the product, from the code. The second try is an excuse, but it rests on the audit's own clock, and on no answer of the product.
In an outage of the drawn length every failure still counts, and no wrong answer is excused. It would hide only a command that gives up early in an outage of seven to fifteen seconds, which the audit never meant to stage.
Nodes of a large fault now lose power together, so their staggered loss is left to the storms and the simulation.
