# `--all --to` left out a database that an earlier base had

**Cause.** It took the nearest base, even if a lock had kept a database out of that. Only a restore by name looked further back.

**Fix.** It first tries the nearest base that lacks no database, and then the others, newest first. That may replay more log. `--snapshot` still chooses a base.

**Test.** `a_whole_server_comes_from_an_earlier_base_if_the_last_lacks_a_database`.
