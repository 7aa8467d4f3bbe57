# A restored guest read its old backing file

**How it showed.** An independent test, by a model, restored a guest that had an external snapshot, and edited its
definition as the manual said. The guest read the old base's bytes wherever the backup had zeros.

**Cause.** The saved definition has a `<backingStore>`, which libvirt put beneath the restored qcow2.

**Fix.** `vm restore` writes a definition that fits its files. Each restored disk gets its new path and format, and
loses its backing chain, and the credentials and encryption of its old source.

**Test.** `a_definition_names_the_restored_files_and_no_old_backing_file`, in
`crates/host/restore/src/disks/definition.rs`.
