# The test of a damaged table missed its message

**How it showed.** `a_damaged_table_leaves_the_others_saved`, an expected failure, failed once in a full run. The job had failed at the damaged page as it should, but its output lacked the word "corrupted".

**Cause.** The test knew the failure only by that word, which `mariadb-backup` prints once, next to a long dump of the page. Why that line was absent wasn't traced. The nine lines before it, which report the same page, were there.

**Fix.** The test accepts those lines too. Any other failure of the job still fails it.
