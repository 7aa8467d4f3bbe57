# `--delete` takes the square of the number of views of one folder

Found while a fix to restores was timed, by a model.

**How it showed.** With one folder bound at 600 places, `restore --delete` in place took 4-9 s of processor time, with or without `--exclude`. With 3,000 and an
`--exclude` it hadn't ended after 50 s. Nothing is deleted wrongly.

**Cause.** For each mount, `Pruner::is_below_store` opens every folder above every path to it, and asks whether it is a store.

**Fix.** The pruner remembers the folders that lie below no store under any of their paths, unless one above them failed to open. So each is judged once,
as the folders that the walk comes through always were, and a store that is first made above one during the deleting isn't seen. 600 views now take 0.4 s, and 1,200 take 1 s.

**Test.** `reading::covering::what_lies_above_the_views_of_a_folder_is_judged_once_and_spares_them_all`. Without the fix a folder above one of 20 views was opened 21 times.
The script that first showed it counted 12,500 opens with 40 views and 44,100 with 80, and then 2,900 and 5,600.
