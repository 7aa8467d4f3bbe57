# `scrub_every = "1m"` was a minute

Found by an independent test of users' files, by a model.

**How it showed.** The setting was meant as a month. The node started without a word, and read its shards without end.

**Cause.** `node.toml` had a parser of its own, which lacked the command line's refusal of a bare `m`.

**Fix.** It uses the command line's parser. No other file of settings has a duration of its own: those in a job's `options` are read as options.

**Test.** `the_scrubs_period_is_read_as_durations_on_the_command_line_are`.
