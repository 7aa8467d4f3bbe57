# A `--path` inside an excluded folder lifted the exclude from all of it

**Found by** an independent test of restores, by a model.

**How it showed.** `--exclude /www/uploads --path /www --path /www/uploads/logo --delete` overwrote and deleted the other uploads.

**Cause.** The folder was let through as the way to the path, and its other names were then judged by the patterns alone.

**Fix.** `Position` remembers that it is in an excluded folder, until it reaches a chosen path.

**Test.** `reading::covering::a_path_inside_an_excluded_folder_lifts_the_exclude_only_for_itself`.
