# `host import` handed over imported history without a word

Found by an independent test of roles and guards, by a model. A host all of whose snapshots were imports got a second credential that reads
them, with no warning.

**Cause.** The warning went by the host's last success, which an import doesn't set.

**Fix.** For a known host without a success, the command asks whether it has snapshots.

**Test.** `a_second_credential_for_a_host_that_only_imported_is_warned_of` in `cairn/tests/cluster/series/identity.rs`.
