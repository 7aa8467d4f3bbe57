# A guest's backup failed if libvirt's job ended between two questions

**Found by** continuous integration, and by repeating its failed test under load.

**How it showed.** Of 65 runs of `libvirts_job_ends_with_cairns_backup_and_with_no_other`, four failed with "no domain backup job present", and one hung.

**Cause.** While Cairn waits for an aborted job to end, it asks whether there is one, and then for its description. The job could end in between.
In the run that hung, QEMU 7.2 stood for good in `nbd-server-stop`. The test had let the backup connect while `virsh domjobabort` was still at work, which is the likely trigger.

**Fix.** That answer now means that the job has ended. The test waits for the abort's end before it lets the backup go on, as the one for I/O threads does.

**Still so.** Cairn can't keep an abort from outside apart from its own connecting, so that hang of QEMU's remains possible.
