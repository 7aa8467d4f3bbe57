# A new host's backup exits 0 on a copy that has rotted beyond the code

Found by an independent test, by a model. 0.6.0 does the same.

**Symptom.** One host stored some files, and a second verified them. All three copies of some blocks were then overwritten on the disks. A third host's backup exited 0, and didn't restore.

**Cause.** A node remembered each digest until it restarted or ran out of room. So the third host compared its chunks with a read of any age.

**What can be promised.** Nobody knows of rot until something reads the block, and it can come a moment after any read. A backup also relies on its parent's chunks without reading them. So no rule closes this, and it
lies beyond the faults that are tolerated. Reading for every host would close only the moment between two hosts, and would cost 4,000 reads of each chunk of a fleet-wide update.

**Fix.** A digest lasts ten minutes. A crowd still costs one read, and a host that comes later has the disk read again. The README and the promises state the rest as a limit, with the scrub's period as its bound.

**Tests.** `a_host_relies_on_no_read_that_is_over_ten_minutes_old`, and `rot_since_a_recent_read_marks_the_snapshot_once_it_is_found_and_the_next_backup_heals_it`.
