# Erased files stayed in the host's cache for weeks

**Found by** a reading of the manual's limits, by a model.

**How it showed.** After an erasure, the cache kept the erased names and tiny files through up to four weeks of backups.

**Cause.** It was cleaned only by the calendar.

**Fix.** A backup whose parent an erasure has revised cleans it too.

**It stayed so,** until [a later fix](erased-data-stayed-on-the-host.md), if only older snapshots had the paths, and for undo points until their week is over. Nothing tells `cairn serve` of an erasure, and a point may be the only copy of a customer's work.

**Test.** `the_first_backup_after_an_erasure_drops_its_files_from_the_cache`.
