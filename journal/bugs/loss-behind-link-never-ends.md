# A loss behind a named symlink outlasts the data's return

Open.

Scripts: `loss-behind-link-never-ends`. Found by an independent test of the fixes to restores and retention, by a model.

**How it showed.** A named link dangled for one night, and was then pointed at the moved data. Every later night warned that the old place had lost all its data.

**Cause.** `Survey::new` follows moves by the parent's links alone, and the bad night's record has no link.

**Fix.** None was tried yet. A link's last real path could be carried on while it leads nowhere.

**Test.** Only the script.
