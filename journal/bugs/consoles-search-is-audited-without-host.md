# A console's search was audited without its host

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** With `support`, the event had neither host nor words. Refusals left no event, and `cairn audit` showed a path only with `--json`.

**Cause.** An event takes its host and its key from a snapshot, and a search named none.

**Fix.** It names the host's newest snapshot that the credential opens. A refused read is recorded as such, the table shows the path, and a long path loses its middle.

**Test.** `a_search_gives_the_newest_versions_and_only_those_with_keys_read_its_words`.
