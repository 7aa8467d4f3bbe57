# A check or a fill failed once two pushes had ended beside it

Found by an independent test of the mirror, by a model.

**How it showed.** Both exited 1 with a missing object of the catalogue, though the mirror was sound.

**Cause.** A catalogue stays for one more push, and both read parts of it late.

**Fix.** When a part is missing and there is a later manifest, the check goes on in that one's list of packs, and the fill goes on as if it were run again.

**Left.** A check that meets an object which has expired meanwhile still asks to be run again.

**Tests.** `a_fill_goes_on_beside_pushes` and `the_list_of_packs_can_be_read_though_pushes_have_replaced_it`.
