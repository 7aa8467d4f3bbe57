# A recovery without a ledger set all usage to nothing

Found by an independent test of the known bugs, by a model.

**How it showed.** A host then stored 16 MB under a quota of 10.

**Cause.** A pack was charged as it was adopted, before its snapshot's record had named its host.

**Fix.** From level 6 an adoption charges after the records, and its pages end between backups. Packs that collection has copied, those whose snapshot has gone, and the start of a backup of over 4,096 packs or a million chunks are still charged to nobody.

The header of a pack that collection wrote names each chunk's host. But a host can write the same into its own packs, and without a ledger nothing says who wrote a pack. To go by the
headers would let one host use up another's quota.

**Test.** `revocations_rights_the_mirrors_schedule_and_usage_outlast_the_only_ssd`.
