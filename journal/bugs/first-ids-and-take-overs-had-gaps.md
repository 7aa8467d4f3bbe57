# The first version of mirrors' ids, rehearsals and take-overs had gaps

Found by an independent test of the mirror, by a model, before release.

| How it showed | Cause | Fix |
|---|---|---|
| A drill took a backup after its take-over had failed | The mark was cleared before the first write | It is cleared after the commit |
| A drill beside a moved cluster wasn't marked | That cluster still had its own mark | The mirror's owner counts as the original |
| A take-over undid rules, quotas and releases | It merged both ways | What the audit record shows to have been set stays |
| A take-over dropped an erasure unsaid | Any later revision hid it, and another refusal came first | An unknown record counts, and is named first |
| An erasure that was given up hid `latest` | Its rows stayed | `--anew` drops them |
| An erasure expired snapshots of a full mirror | It made room as any push does | It uses only the reserve |
| An erasure exited 0 with a mirror unsearched or untold | It was away, or its first push was never noted | Both count |
| An erasure denied a path that only a mirror had | It ended before the search | It searches first |
| Swapped disks got each other's numbers | Entries were merged by name | They go by id |

**Tests.** `a_take_over_keeps_what_was_set_since_the_fill` and `a_take_over_drops_the_originals_later_erasure_only_when_told_to`. The other fixes were checked only with the scripts that showed the bugs.
