# A restore trusted pages that never reached the disk

**How it showed.** An independent test, by a model, filled a thin disk's pool while files were copied to it, and
restored in place to mend them. The restore found all 200 there already. After the next mount 198 were wrong.

**Cause.** Old files were compared through the page cache, which keeps the pages of a failed write and calls them clean.

**Fix.** They are compared by direct reads, where the file system has those, and a file whose sync fails is written
anew. So a restore over files that are cached now reads them from the disk, and the unchanged parts of a changed file
twice. Dropping the pages first would miss those that a program has mapped.

**Test.** `a_file_that_is_right_only_in_the_page_cache_is_written_anew`, in
`crates/cairn/tests/cluster/reading/hindered.rs`.
