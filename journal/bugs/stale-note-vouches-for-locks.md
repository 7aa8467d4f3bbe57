# An old note vouched for locks

Found by an independent test of the disks and the mirror, by a model.

**How it showed.** The bucket forbade removal, and its retention went from 30 days to one and back. Half of the packs kept the short lock.

**Cause.** Any note whose date fitted was trusted.

**Fix.** A note has its manifest's number, and only the newest counts. The first push after an upgrade renews every lock once.

**Test.** `neither_an_old_note_nor_a_gateways_404_passes_for_a_lock`.
