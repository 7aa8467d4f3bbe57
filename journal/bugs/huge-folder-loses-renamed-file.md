# A rename in a folder of several pages lost the file

Scripts: `huge-folder-loses-renamed-file`. Found by an independent test of the backup on the host, by a model.

**How it showed.** In a folder of 125,000 long names, a file moved from a later page of the listing to an earlier one.
It was in the snapshot under neither name, with exit 0.

**Cause.** The folder's stamp was compared only after the first page.

**Fix.** It is compared after each page.

**Test.** `a_name_that_leaves_a_later_page_of_a_huge_folder_is_found` in `host/backup/src/tests/displacing.rs`.
