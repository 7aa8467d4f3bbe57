# A backup saved the host's own credential

**How it showed.** The packaged job saves `/`. In an independent test, by a model, a `support` operator dumped `/etc/cairn/credential.toml`, was revoked, and then read a later snapshot and made a backup as the host.

**Cause.** Nothing told a key from other files, so the right to read a host's snapshots was the right to be the host. `node.toml` and `mirror.env` were saved in the same way.

**Fix.** `credentials/src/key_files.rs` lists the files, and `source/src/own_keys.rs` knows them during the walk, by their paths and by their bytes. Each is a gap in the snapshot's coverage.

| Option | Why not |
|---|---|
| Lines in the packaged exclude file | Users have edited that file, a named path overrides it, and it knows no other name of the file |
| The device and the inode | A volume's snapshot has another device. The guide to enrolling leaves a copy, `web1.toml`, beside the installed one |
| Any file that begins like a credential | Every small file would be opened each night. It would also drop other machines' credentials, of which a backup may hold the only copy |

Only a file with exactly a key's size is opened to compare it. A key file of under 48 bytes is known only by its path and inode, since an emptied one would match every empty file.

**Tests.** `backup/src/tests/own_keys.rs`, and `a_backup_leaves_out_the_credential_that_it_runs_with` with the real program.
