# An interrupted first push could fail at every later try

Scripts: `resumed-first-push-cant-compare`. Found by an independent test of the mirror's fixes, by a model.

**How it showed.** What a first push had sent was collected, uploaded again and forgotten. Later pushes ended with "can't open the mirror to compare chunks with it".

**Cause.** The comparison of doubtful chunks reads through a manifest, and there was none yet.

**Fix.** Before the first commit they count as different, as any does that can't be read. To skip the unneeded ones was ruled out: the mirror's copy may be
forged, and the true one be needed only after it has been repacked.

**Test.** `a_first_push_goes_on_though_what_it_had_sent_was_collected_and_uploaded_again`.
