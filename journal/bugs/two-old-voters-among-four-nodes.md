# Among four nodes, one voter down is enough for two old disks to drop a backup

**Found by** an independent test of the core, by a model.

**How it showed.** Four nodes have three voters. One was down for six seconds, and the spare took its seat. A backup and a hold then exited 0 without a warning. After the two other old voters had returned with old disks, beside the first and
before the spare, both were gone, and listings exited 3.

**Cause.** It is the known issue of two old voters, whose bound the manual gave only for five seats. `outlasts` counts three holders among the three new seats, but the absent voter and two old disks are all three of the old ones.

**Open.** The manual now gives the true bound. Left to try: call no commit lasting while a voter that has lost its seat hasn't heard of that.
