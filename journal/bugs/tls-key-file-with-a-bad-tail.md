# `cairn serve` refused a key file in which a broken section followed the key

**How it showed.** The server said that the key was encrypted, or gave a parser's error.

**Cause.** It parsed every section, and used only the first key.

**Fix.** It stops at the first key.

**Test.** `a_file_without_a_key_is_refused_with_the_cause`.
