# What a failed push had sent kept a mirror full

Scripts: `failed-push-keeps-mirror-full`. Found by an independent test of the mirror's fixes, by a model.

**How it showed.** An oversized backup filled a mirror, and was forgotten. Every later push failed for lack of room, also with `--purge --delay 0s`.

**Cause.** An attempt to make room committed only if a pack of a whole push could go. The failed push's packs may be removed only after a commit.

**Fix.** It also commits for those packs, unless the attempt to send has just found that all they hold is needed. A mirror that is simply too small
isn't sent the same packs at each try.

**Test.** `a_full_mirror_gives_up_what_a_failed_push_has_sent_once_that_is_needless`.
