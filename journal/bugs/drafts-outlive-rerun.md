# Drafts stayed if their process id was in use again

**Found by** an independent test of restores, by a model.

**How it showed.** A restore in a container left the drafts of its killed forerunner.

**Cause.** A draft was abandoned only if no process had its id.

**Fix.** It is also if that process started after the draft last changed.

**Test.** `reading::keeping::a_draft_goes_though_its_process_id_is_in_use_again`.
