# Standard input from a file got shared chunks

Found by an independent test of roles and guards, by a model. `backup /dev/stdin < dump.sql` let another host test guesses.

**Cause.** It was judged as the large closed file that it is.

**Fix.** A path that names a descriptor is private at any size.

**Test.** `a_file_that_comes_as_a_descriptor_is_private_at_any_size` in `host/backup/src/tests/privacy.rs`.
