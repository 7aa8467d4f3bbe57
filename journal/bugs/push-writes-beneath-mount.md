# A push wrote beneath a mount point

Scripts: `push-writes-beneath-mount`, `stray-name-closes-mirror`, `draft-outlasts-erasure`,
`check-as-root-stops-pushes`, `hung-mirror-blocks-the-other`. Found by an independent test of the mirror, by a model.

**How it showed.** A node whose mount went away in mid-push wrote its packs to its root disk, and the push exited 0. A
file called `Icon\r` failed every listing. A dead node's draft outlasted an erasure by a day. A check as root made a
`suspects/` that the nodes couldn't read. A folder that hung held up pushes to every mirror, with no failure shown.

**Cause.** The library for folders goes by paths, makes every missing parent, fails a listing at a name that it can't
parse, and has no time limit. Drafts were removed by age. All addresses shared one turn.

**Fix.** Cairn reads and writes folders itself, relative to a handle on the mirror's folder, and each call checks that
the path still leads there. Looking for the probe again wouldn't do: it misses a mount that has come back. A call fails
after two minutes, or 30 for a large one, and no other is made until it returns. Drafts go once their manifest is
committed, the push makes `suspects/`, and each address has its own turn. A mirror that is in use can't be unmounted any
more, except lazily.

**Test.** `mirror::faults::a_push_writes_nothing_where_its_folder_was`,
`a_push_leaves_foreign_files_alone_removes_drafts_and_makes_room_for_notes`,
`a_push_that_stands_still_holds_up_none_to_another_mirror`, and the test in `buckets/folder.rs`.
