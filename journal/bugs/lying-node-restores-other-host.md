# A node could pass one snapshot off as another

Its script is lost. Found by an independent test of the client and the network, by a model.

**How it showed.** A leader answered with another snapshot's record, and the restore gave those files with exit 0.

**Cause.** The client checked that a record decrypts, but not that it was the one asked for. An admin has every host's
key.

**Fix.** Each record that is listed or pinned must hash to its id, lie in the range that was asked for, and be of the
host that was named. Pages must advance.

**Test.** `reuse::lying::a_record_that_was_not_asked_for_is_refused` in the simulation.

A lying leader can still withhold snapshots, and so pass an older one off as `latest`.
