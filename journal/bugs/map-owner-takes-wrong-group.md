# `--map-owner` with a number took the wrong group

**Found by** an independent test of restores, by a model.

**How it showed.** It mapped the group of the same number, whatever `passwd` said.

**Cause.** Only a name was looked up.

**Fix.** Numbers are looked up too, on both machines. One that isn't listed keeps the old rule.

**Test.** `reading::accounts::a_number_moves_the_same_account_as_its_name`.
