# A second erasure missed a renamed folder in a mirror

**How it showed.** A snapshot that only the mirror had held the erased folder under a former name. The first `erase` named it. After a purge, a second one exited 0.

**Cause.** A renamed folder is known by the ids of its listings, and the purge had taken those. Having nothing to look for passed for finding nothing.

**Fix.** If a record shows an erasure of the paths whose former version is gone, each snapshot that only a mirror has, and that is older than this erasure, is named as unknown.
One that the same erasure had revised isn't. The alarm ends with the mirror's delay. Keeping the ids was rejected, since they would be a lasting trace of the erased data.

**Test.** `an_erasure_names_the_former_name_in_a_mirror_after_a_purge_too`.
