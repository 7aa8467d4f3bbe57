# The borg import shared the small files of a closed folder

**Found by** an independent test of imports, by a model.

**How it showed.** After an archive of `/home/alice/site` was imported, another host could confirm a guess at a file in it, though `/home/alice` has mode 0700.

**Cause.** An archive lacks the folders above its paths. `borg mount` makes them up with mode 0755, and so do `borg extract` and tar. restic saves them.

**Fix.** A made-up folder has the time when it was made. In an import, a folder in `--read-from` whose mtime is no earlier than the import's date counts as closed.
Asking the live folders was considered: they say nothing on another machine, nor of what was closed then.

**Cost.** The small files of a borg archive whose path is two or more folders deep are private, also if the folders were open. So they are stored once more.

**Not mended.** The made-up folders are saved as they are shown, since the archive has no other mode for them.

**Since 0.5.0** that guess is gone, and every imported file counts as closed. See [the bug](share-hides-acls.md) that it left open.

**Test.** `migrating::an_import_shares_no_small_file`.
