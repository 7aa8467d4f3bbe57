# Tokens of 0.7.0 came back, or ended for no reason

**Found by** an independent test of the console, by a model.

**How it showed.** A revoked token of 0.7.0 worked again after `cp` had put its file back. And on a file system without birth times, a `chmod` ended every token and closed every account (`chmod-ends-tokens-of-0-7`).

**Cause.** A record that named no birth was judged by its file's times at every read.

**Fix.** The server's first start writes those records again with their births, and notes that in `tokens.adopted` and `accounts.adopted`. From then on, a record without one is a copy. That first start leaves out only a file that was born after its mtime.

**Cost.** The first start writes each record once. It can't recognise a copy without the old mtime, or on a file system without birth times. What 0.7.0 writes after a downgrade counts as a copy, unless the two notes are removed.

**Test.** `serve::withdrawn::a_restore_brings_no_token_back`.
