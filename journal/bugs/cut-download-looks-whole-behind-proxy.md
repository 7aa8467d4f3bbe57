# A download that was cut short looked whole behind a proxy

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** The server was stopped during an archive's download through nginx, and curl exited 0.

**Cause.** HTTP/1.0 ends a reply by closing the connection, which is also what the kernel does for a process that ends.

**Fix.** Each TCP connection is set to be reset when it closes, until it has ended without a failed reply. That covers a server that is killed too.

**Test.** `a_server_copes_with_foreign_cookies_old_proxies_and_a_recovery`.
