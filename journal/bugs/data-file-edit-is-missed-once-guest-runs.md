# An edit of a data file was missed once the guest ran again

**Found by** an independent test of virtual machines, by a model.

**How it showed.** The raw data file of a stopped guest's qcow2 image was edited. After a start, the backup exited 0 with the old bytes.

**Cause.** The image's bitmap outlived its QEMU, and the edit marked nothing.

**Fix.** Such an image gets a bitmap that ends with its QEMU, as a raw one does. It is read whole after each restart.

**Test.** `libvirt::a_data_file_that_was_edited_between_two_runs_of_its_guest_is_saved`.
