# A take-over dropped the original's longer rules

**Found** by an independent test of the mirror, by a model.

**How it showed.** The filled cluster got `policy set --collect-every`, and the original then lengthened its rules and pushed. After the take-over, three of five snapshots expired.

**Cause.** The take-over inferred from the audit record what had been decided in the new cluster, and put the whole policy back for any change of it.

**Fix.** The ledger records the original's rules and holds as it last took them in. A take-over merges those that differ from that record, so that whichever keeps more counts, and leaves the others alone.
To merge all of them, as the first version did, turns new rules into "keep everything" whenever the original had none.

**Cost.** A rule that both clusters have changed ends up as the longer of the two. A cluster that was filled below level 6 has no such record, so its take-over names what differs, and asks for `--anew`. The first version merged all there, which a further test showed to undo the admin's changes without a word.

**Tests.** `a_take_over_takes_in_the_rules_that_the_original_has_changed_and_no_others` and `a_take_over_after_a_fill_below_level_6_names_what_differs_and_undoes_nothing`.
