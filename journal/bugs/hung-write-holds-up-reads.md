# A hung write to the journal held up reads of the data disk

**Cause.** The write kept its turn at the data disk, so the backups' clock in that disk's schedule stood still. Every other purpose may only get one run ahead of the slowest clock. Restores stopped after
64 MiB of work, and collection after 4.

**Fix.** A purpose with requests under way, none of which has begun or ended for three seconds, holds back no other. It earns no credit for that time.

**Test.** `a_write_that_hangs_holds_up_no_reads`.
