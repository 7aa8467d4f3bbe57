# A full mirror never let go of anything

Scripts: `full-mirror-never-frees`. Found by an independent test of the mirror, by a model.

**How it showed.** Once its disk had filled, every push failed, also with `--purge --delay 0s`.

**Cause.** Only a push that had sent everything dropped what had expired.

**Fix.** A push that finds no room commits up to two manifests that send nothing and only expire, and then tries again.
Without `--purge` those date nothing, so a mirror that stays full keeps the snapshots of its last whole push. Nothing may be removed before those
commits, since another push may be about to name it. So each push sets their room aside in `reserve/`. They merge no index and take in no packs of the failed attempt.

**Cost.** The reserve is twice the catalogue, and 80 KiB. A mirror of 0.3.0 gets it with its next whole push.

**Test.** `mirror::faults::a_full_mirror_lets_go_of_what_has_expired_and_then_takes_the_rest` and `a_mirror_with_no_room_for_a_catalogue_frees_itself`.
