# libvirt couldn't start a guest from some exports

An independent test, by a model, followed the manual with a socket named `v@1.sock`. `qemu-img create` took the printed URI, but `virsh start` failed to connect to `v%401.sock`.

**Cause.** libvirt decodes the export's name in a backing file's URI, but not the socket's path. The URI escaped more than it had to.

**Fix.** `~ @ : , +` are no longer escaped. A space, `%`, `&`, `#` or a byte beyond ASCII can't stand in a URI as it is, so the manual says which paths to use.

**Test.** `exported::libvirt_takes_the_printed_uri_and_copies_the_disk`, which also runs the manual's steps.
