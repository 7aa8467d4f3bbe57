# A file that an ACL on its server closed was stored as shared

Found by an independent test, by a model.

**How it showed.** Another host confirmed a guess at a file of mode 0644 on a share that shows no ACLs. An import from `borg mount` did the same.

**Cause.** A mount that has no ACL to show answers as one whose file has none.

**Fix.** A file is public only on a file system whose rules this kernel enforces and shows, and never in an import. `--share-closed-folders` goes by the modes as before.

**Cost.** Each host stores its own copy of the small files on a share. The public files of an import are stored once more.

**Test.** `privacy::a_small_file_on_a_share_is_private_unless_the_host_shares_closed_folders`, and `migrating::an_import_shares_no_small_file`.
