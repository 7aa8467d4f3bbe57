# A second restore left drafts beside hard links

**How it showed.** An independent test, by a model, restored a file with several names on a second file system twice. A
draft stayed beside each of those names but the first.

**Cause.** A name was compared only with the file's first name, not with its copy. Renaming a link onto a name of the
same file does nothing.

**Fix.** A name that is the copy already stays.

**Test.** `a_second_restore_adds_missing_links_and_leaves_no_draft`, in
`crates/cairn/tests/cluster/reading/hindered.rs`.
