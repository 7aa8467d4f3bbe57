# An erasure missed a renamed home on a share

Found by an independent test of the mirror, by a model.

**How it showed.** It exited 0, though a later snapshot had the same folder under another name.

**Cause.** Only a listing with a stamp counted, and a share gives none.

**Fix.** A listing with any content counts.

**Test.** `a_renamed_home_is_named_though_its_files_have_no_stamps`.
