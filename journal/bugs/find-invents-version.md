# `find` listed one version as two

**Found by** an independent test of restores, by a model.

**How it showed.** After `backup --force`, an untouched file was called changed.

**Cause.** Lists of chunks were compared, and they differ with patches, holes and privacy.

**Fix.** Versions with one size and time are compared as `diff` does.

**Test.** `reading::latest::find_joins_one_version_that_is_stored_in_two_ways`.
