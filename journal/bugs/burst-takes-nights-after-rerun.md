# After a rerun, a burst takes the newest good nights at once

Open.

Scripts: `burst-takes-nights-after-rerun`. Found by an independent test of the fixes to restores and retention, by a model.

**How it showed.** With reruns five minutes after the last three nights, a burst of backups expired the last two nights at once, and kept older ones.

**Cause.** `overtaken` in `retention/rules.rs` takes the smaller of two gaps, also one of under ten minutes.

**Fix.** None was tried yet. It could pass over such gaps.

**Test.** Only the script.
