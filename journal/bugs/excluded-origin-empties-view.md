# A bind mount came back nowhere if its origin was excluded

**Found by** an independent test of restores, by a model.

**How it showed.** `restore --exclude /mnt` left `/var/www`, a view of `/mnt/vol/www`, empty, with exit 0.

**Cause.** Views were judged by `--path` alone.

**Fix.** A view is left empty only if the patterns have matched equally far at it and at its origin, and if none of its files has other bytes.

**Test.** `reading::covering::a_view_comes_back_if_its_origin_is_excluded`.

**Cost.** A view in which a file changed between the two reads is restored in full.
