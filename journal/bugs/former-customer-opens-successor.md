# A removed host's credential opened the backups of its name's next holder

Found by an independent test of the known issues, by a model.

**How it showed.** With access to the mirror, and a program that ignores revocations, the former `web1` read the new `web1`'s files.

**Cause.** A host's key followed from its name.

**Fix.** From level 5 [each enrolment has a key of its own](../host-identity.md). Below it no record can name another key, so `host add` refuses the name of a removed host.

**Test.** `hosts::two_holders_of_a_name_open_nothing_of_each_other_in_the_cluster_a_mirror_or_a_fill`, and `released::below_level_5_no_name_is_reused_and_afterwards_an_old_host_keeps_its_key_until_it_is_rotated`.
