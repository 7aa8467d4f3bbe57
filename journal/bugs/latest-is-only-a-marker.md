# `latest` misjudged what a snapshot has at a path

Scripts: `latest-is-only-a-marker`, `latest-hides-job-with-the-tables`, `latest-ignores-named-link`. Found by an
independent test of restores, jobs and losses, by a model.

**How it showed.** `restore latest` gave a folder with only its marker, one without the files that a pattern had left
out, or the emptied target of a named link, and didn't name the snapshot that had the files.

**Cause.** A marker counted as a file. Rivals were compared by the size of whole snapshots. The record's links weren't
read.

**Fix.** Markers don't count. A named link stands for its real path, in the choice and in the warnings. If the chosen
backup had other excludes than another series, their listings at the paths are compared, and that series is named if it
has a file more. Listings that they share aren't read.

**Test.** `reading::latest`: `a_folder_that_has_only_its_marker…`, `a_smaller_series_is_named…` and
`a_named_link_stands_for_what_it_led_to`.
