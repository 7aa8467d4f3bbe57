# Killed restores blocked a host's backups

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Four customers killed their own workers until the pins had used up the host's 1,024 writers.

**Cause.** Readers and backups were counted together, and nothing bounded the kills.

**Fix.** From level 6 they are counted apart. An account waits after ten kills in five minutes, so it can't use up the readers either.

**Test.** `readers_leave_a_host_its_places_for_backups`.
