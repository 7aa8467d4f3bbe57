# `cairn serve` didn't say what was wrong with a certificate or key

**Found** by an independent test of `cairn serve`, by a model.

**How it showed.** A DER, indented or empty certificate gave "peer sent no certificates", and an encrypted key "no items found".

**Cause.** The parser skips whatever it doesn't know, and the library's next error was passed on.

**Fix.** A file that yields nothing is refused with the cause and the next step.

**Test.** `a_file_without_a_key_is_refused_with_the_cause`.
