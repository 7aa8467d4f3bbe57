# error-prints-private-key

Found by an independent test of the guards, by a model.

**How it showed.** A private key whose line breaks were lost was printed in the error as byte values. So was the admin key, if it
stood in place of a table.

**Cause.** The errors of the PEM and TOML libraries quote their input.

**Fix.** The first is dropped. The second is dropped if it holds anything as long as a key.

**Cost.** Such an error names only the file and the line.

**Test.** `old_copies::no_error_about_a_credential_shows_its_keys`.
