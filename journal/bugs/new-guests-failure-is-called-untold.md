# A new guest's failure was called untold

**How it showed.** A job of all guests warned that the cluster couldn't be told, though `status` showed `list-of-guests` as failed.

**Cause.** A guest without a series and a cluster that doesn't answer gave the same result.

**Fix.** The two are told apart. Only the backup of a single guest warns of the first, as nothing tells the cluster later.

**Test.** `the_failure_of_a_new_guest_is_called_untold_only_if_it_is`.
