# A dump that printed nothing counted as saved

Scripts: `empty-dump-counts-as-saved`. Found by an independent test, by a model.

**How it showed.** A line from a crontab, with its `> FILE`, saved no bytes each night and exited 0.

**Cause.** Only a fall in size was noticed, and this dump never had a size.

**Fix.** A command's output that is empty ends in an error, as if the command had failed. `--allow-empty-dump` turns that off.

**Test.** `an_empty_dump_is_no_success_and_after_hears_of_it`.
