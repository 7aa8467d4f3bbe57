# A restored guest lost its UEFI variables

**How it showed.** An independent test, by a model, restored a UEFI guest by the manual. libvirt made a blank store of
variables, and the restored one lay unused.

**Cause.** The definition still named the lost file.

**Fix.** [The fitted definition](restored-guest-reads-old-backing-file.md) names the restored `nvram`.

**Test.** `a_definition_names_the_restored_files_and_no_old_backing_file`, in
`crates/host/restore/src/disks/definition.rs`.
