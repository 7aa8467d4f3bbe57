# `cairn serve` had to be restarted after `host rotate`

**How it showed.** Every request was refused as revoked, though the new credential was in place.

**Cause.** A connection read its credential once.

**Fix.** When the cluster says that the credential is revoked, the server reads the file again, and takes it up if it is another one of the same host. That request is told to try again. Browsers must sign in again, since their sessions rest on the credential.

**Test.** `a_server_takes_up_its_hosts_rotated_credential_and_no_other_hosts`.
