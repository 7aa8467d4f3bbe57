# The audit record had downloads that were refused

**Found by** an independent test of the console, by a model.

**How it showed.** A download of a symlink, or of too large a folder, was refused and recorded as a download.

**Cause.** It was recorded as soon as its path was found.

**Fix.** It is recorded after the last check, and otherwise as refused.

**Test.** `a_download_that_is_refused_late_is_recorded_as_refused`.
