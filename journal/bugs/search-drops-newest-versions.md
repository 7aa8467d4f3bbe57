# A search dropped the newest versions

**Found by** a test of the pages in a browser, by a model.

**How it showed.** A log with 205 versions showed its oldest 200.

**Cause.** The list was cut in the order of time.

**Fix.** It keeps each path's newest version, then each one's second newest, and so on.

**Test.** `a_search_gives_the_newest_versions_and_only_those_with_keys_read_its_words`.
