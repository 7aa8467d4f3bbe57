# fill-drops-later-lock-and-revocations

Found by an independent test of the mirror, by a model.

**How it showed.** A cluster that was made with `init --mirror` before the old one's last push was filled with that push's
snapshots, but without its lock, holds, rules and revocations.

**Cause.** Only `init` read the mirror's remnant.

**Fix.** A fill begins with the command `Inherit`, which merges the remnant of the push that it reads, as a recovery merges
copies.

**Cost.** A fill needs level 4. Rules that were shortened between the two stay long.

**Test.** `fourth::a_fill_takes_in_what_was_protected_after_the_cluster_was_made_for_it`.
