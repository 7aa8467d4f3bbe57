# One rotated dump hid an attack

**Found by** an independent test of orders, by a model, before their release.

**How it showed.** All files were renamed to `*.enc` on a host that also rotates such dumps, and nothing was flagged.

**Cause.** One archive that had gone excused any number of new ones with its extension, anywhere.

**Fix.** Outside its own folder it excuses at most two.

**Test.** `a_rotated_dump_hides_no_attack_that_uses_its_extension`.
