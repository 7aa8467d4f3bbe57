# A monitor read customers' paths in the audit record

**Found by** an independent test of the roles, by a model.

**How it showed.** With `--read-reasons`, `cairn audit` showed downloaded files, search words and erased paths.

**Cause.** They were sealed with the key of jobs' names, which monitors and enrollers can hold.

**Fix.** They, and a restorer's folder, are sealed with a key that only a host's full key derives. 0.5.0 shows the new events without their paths.
Events from before can't be sealed anew, so the leader gives the sealed paths only to the admin and to `support`.

**Tests.** `a_search_gives_the_newest_versions_and_only_those_with_keys_read_its_words` and `only_those_who_may_read_backups_get_the_sealed_paths_of_customers`.
