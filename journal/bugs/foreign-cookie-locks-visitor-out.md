# Another site's cookie locked a visitor out

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Signing in led back to the form.

**Cause.** One byte outside ASCII had the whole line of cookies dropped.

**Fix.** The line is read whatever its bytes.

**Test.** `a_server_copes_with_foreign_cookies_old_proxies_and_a_recovery`.
