# `--files-from` dropped a name that ends in a space

**Found by** an independent test of the known issues, by a model.

**How it showed.** `notes ` was taken for `notes`, with exit 0.

**Cause.** Every line was trimmed.

**Fix.** A line is taken exactly if a file has that name.

**Test.** `commands::backup::path_list::a_name_that_only_looks_untidy_is_kept`.
