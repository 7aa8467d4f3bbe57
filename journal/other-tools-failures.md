# Where other tools went wrong

Each failure that another tool had was made a test here. The numbers are those projects' public issues.

| Failure | Seen in | Test |
|---|---|---|
| The chunk cache was saved only on success; the last parallel writer won | borg 8503 | `a_client_killed_at_any_durable_step_loses_no_stored_pack`, `a_damaged_or_shared_cache_costs_only_time` |
| Interrupted compaction left an index that listed deleted chunks | borg 9748 | `another_collector_takes_over_from_one_killed_at_any_step`, `an_idle_index_sheds_the_entries_of_retired_packs` |
| A half-deleted set of fragments passed for a whole index | borg 9904 | `half_an_index_never_passes_for_the_whole_and_is_rebuilt` |
| A skewed clock could break a healthy lock | borg 9870 | `a_long_backup_moves_from_epoch_to_epoch_whatever_the_clocks_say` |
| A full store was taken for a source error | borg 9853 | `a_full_store_fails_the_pass_and_is_no_flaw_of_the_source` |
| Index compaction could drop entries; an empty index file blocked it | kopia 5371, 4835; restic 21820 | `a_power_cut_at_any_step_loses_no_entry_and_leaves_no_garbage`, `an_empty_delta_blocks_nothing` |
| Loose index files piled up | kopia 5057 | `loose_deltas_never_pile_up` |
| Two maintenance runs overlapped | kopia 1087 | `two_collectors_may_overlap`, `a_frozen_consolidation_that_wakes_after_its_successor_changes_nothing` |
| A host slept through a prune, and wrote a broken snapshot | restic 2715 | `a_client_frozen_past_its_lease_and_two_collections_revives_nothing_and_finishes` |
| A dead lock blocked a store for weeks | restic 3219 | `a_backup_that_renews_its_lease_but_never_acknowledges_is_evicted`, `a_silent_writer_is_evicted_after_its_lease_and_told_so` |
| Small hosts ran out of memory as others grew the index | restic 1988 | `a_small_host_needs_no_more_memory_when_others_have_grown_the_index` |
| The compression library corrupted data before upload | restic 4523, 4677 | `a_compressor_that_damages_data_is_caught_before_upload` |
| A pack that held a chunk twice was judged dead | rustic 392 | `a_pack_that_holds_a_chunk_twice_is_not_taken_for_dead` |
| Backups kept succeeding over chunks known to be missing | duplicacy 335 | `a_loss_is_pinned_on_its_snapshots_until_a_backup_heals_them_and_then_the_pack_goes` |
| The parent was pruned in mid-mark, and its child was never marked | Proxmox Backup Server, 2025 | `a_child_is_marked_though_its_parent_is_forgotten_in_mid_mark` |
| A pack was offered before its upload, which then failed | xet-core 94 | `a_pack_whose_upload_never_ends_is_offered_to_nobody` |
| New content took the name of an object queued for deletion | xet-core 962 | `a_backup_of_dead_content_at_any_step_survives_the_round` |
