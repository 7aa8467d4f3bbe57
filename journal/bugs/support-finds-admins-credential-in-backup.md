# A backup saved the admin's credential, and edited copies of a host's

This covers `support-finds-admins-credential-in-backup` and `support-finds-enrolments-copy-of-credential`.

**How it showed.** In an independent test of the known faults, by a model, the admin's workstation was backed up with `admin.toml`. A `support` operator dumped it, was revoked, and then added an operator with a key that can't be revoked.
The copy of a host's credential that enrolling leaves behind was saved too, as soon as an address was added to the installed one.

**Cause.** A backup [knew only four files and their exact copies](backup-saved-the-hosts-credential.md).

**Fix.** A file is a credential if it is TOML with only a credential's settings, and names this cluster's authority. A file that is read anyway is judged by its start, before any of it is stored, which costs no call.
It is listed as left out, and the first backup to do so warns, since that may by accident be the last copy. A restore neither deletes nor replaces such a file.

The parent may have one that is unchanged. A record of level 8 says that its backup looked for credentials. After any other, a backup visits every file and opens those of up to 8 KiB or with `.toml` in their names, as far as the spot check's time allows.
The spot check's rotation finds any other.

| Option | Why not |
|---|---|
| Open every small file in every backup | Three more calls for most files, every night, and no backup could visit only what has changed |
| Read everything once after the upgrade | A job with hours might never end |
| Note in the cache that the parent was looked through | A host without a lasting cache would do that in every backup |
| Exit 3 | It would be an alarm every night |

**Cost.** The first backup of each job opens its small files. Below level 8 every backup does, and visits every file. A restore reads the start of each file that it replaces or deletes.

**Tests.** `a_credential_of_the_cluster_is_known_by_its_content_and_nothing_else_is`, `backup/src/tests/own_keys.rs`, and `credentials::` in the tests with real processes.
