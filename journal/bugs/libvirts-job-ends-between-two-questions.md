# A guest's backup failed if libvirt's job ended between two questions

**Found by** continuous integration, and by repeating its failed test under load.

**How it showed.** Of 65 runs of `libvirts_job_ends_with_cairns_backup_and_with_no_other`, four failed with "no domain backup job present", and one hung.

**Cause.** While Cairn waits for an aborted job to end, it asks whether there is one, and then for its description. The job could end in between.
In the run that hung, QEMU 7.2 stood for good in `nbd-server-stop`. The test had let the backup connect while `virsh domjobabort` was still at work, and QEMU waits for ever for a client that is in its handshake.
On a bare QEMU that hung at once with a silent client, once in 6,276 tries with one that had just dropped its connection, and never in 8,803 with one that had waited for QEMU to hang up.

**Fix.** That answer now means that the job has ended. The relay, and the look for a server that was left behind, wait until QEMU has hung up, so a backup that fails or is killed leaves no such client.
`relay::the_server_has_hung_up_on_every_client_once_the_work_is_over` tests the first. The test waits for the abort's end before it lets the backup go on, as the one for I/O threads does.

**Still so.** Cairn can't keep an abort from outside apart from its own connecting, so that hang of QEMU's remains possible. Its own release for lack of scratch room now closes the relay first, which `relay::a_relay_that_is_closed_during_the_work_leaves_the_server_no_client_and_brings_it_none` tests.
