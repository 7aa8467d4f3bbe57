# A monitor read customers' paths in the audit record

**Found by** an independent test of the roles, by a model.

**How it showed.** With `--read-reasons`, `cairn audit` showed downloaded files, search words and erased paths.

**Cause.** They were sealed with the key of jobs' names, which monitors and enrollers can hold.

**Fix.** They, and a restorer's folder, are sealed with a key that only a host's full key derives. Events from before stay as they are, and 0.5.0 shows the new ones without their paths.

**Test.** `a_search_gives_the_newest_versions_and_only_those_with_keys_read_its_words`.
