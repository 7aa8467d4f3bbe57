# The server refused everyone after a recovery

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** Each request got 403 and "run it again" until a restart.

**Cause.** A client is bound to its first ledger, and the server kept one for life.

**Fix.** On that error the request gets 503, and the next one gets a new client.

**Test.** `a_server_copes_with_foreign_cookies_old_proxies_and_a_recovery`.
