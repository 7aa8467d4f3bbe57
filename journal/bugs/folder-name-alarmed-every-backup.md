# A customer's folder name made every backup exit with 3

**How it showed.** Any folder called `.cairn-aside-*` raised the alarm, and no restore or pattern cleared it.

**Cause.** Backups went by the start of the name, and restores by its whole form.

**Fix.** One function knows the name, which now ends in check digits. The mode doesn't count, since a `chmod -R` after a kill would then hide the files. Whoever copies a real name can still raise the alarm.

**Test.** `a_customers_folder_is_no_closed_folder`.
