# `--delete` takes the square of the number of views of one folder

Open. Found while a fix to restores was timed, by a model.

**How it showed.** With one folder bound at 600 places, `restore --delete` in place took 4-9 s of processor time, with or without `--exclude`. With 3,000 and an
`--exclude` it hadn't ended after 50 s. Nothing is deleted wrongly.

**Cause.** For each mount, `Pruner::is_below_store` opens every folder above every path to it, and asks whether it is a store.

**Fix.** None was tried yet. The answers could be kept by path.

**Script.** `delete-takes-square-of-views` counts opens: 12,500 with 40 views, and 44,100 with 80. It names each view in the backup. Views that the backup
only came across are left empty, and their opens grew in proportion.
