# A restore was called undone after its undo was taken back

**Found by** an independent test of the console, by a model.

**How it showed.** Its page said "This has been undone since", though it was in effect again.

**Cause.** The page didn't ask what had become of the undo.

**Fix.** It follows the undos to the last one.

**Test.** `a_restore_is_called_undone_only_while_its_undo_stands`.
