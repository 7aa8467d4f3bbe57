# `chattr +C` was lost in a compressed folder

**Found by** an independent test of the targets of restores, by a model.

**How it showed.** The file came back with `c` and without `C`.

**Cause.** The draft inherited `c`, with which Btrfs refuses `C`.

**Fix.** A file that has such flags of its own drops the inherited ones first.

**Test.** `reading::keeping::an_inherited_flag_makes_way_for_the_files_own`.
