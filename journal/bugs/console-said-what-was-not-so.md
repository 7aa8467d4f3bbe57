# The console said what wasn't so

**Found by** an independent test, by a model. The tests are in `serve::truth`, and use a browser.

| How it showed | Cause | Fix |
|---|---|---|
| Told to undo again, a customer pressed the only button, and undid the undo | The form always named the page's own task | An undo's page has a button for each, and says what each does |
| An open overview said "Healthy" for ever, after a link within the page | A `refresh` without an address only jumps to the fragment | A script renews the content, and without scripts the `refresh` has an address |
| A reload closed the numbers and took the focus, and an error stayed after an outage | The whole page was loaded again, and an error's page never was | The script keeps both. While the server doesn't answer, it says only that, and keeps trying |
| A cancelled restore didn't say that it had removed 100 files | Only a finished one showed that count | Both do |
| A job that had never ended was "ok" | No badge of trouble applied | A job without a run says "no backup yet" |
| One host's search was "read any" in every host's audit, and a refusal was in none | The search opened a lease that names no host. A refusal had no snapshot to give it a host, and no key for its path | The server's own note stands in for the lease. A refusal names a snapshot, and its path is sealed under a key of the support's group |
| `wp-*.php`, and names with decomposed accents, were in "no backup" | The name was matched byte for byte | `*` and `?` are wildcards, and both normal forms are tried, by `cairn find` too |
| The eleventh restore hid the first, which could still be undone | The list had ten | It also has all that can be undone |
| A staff cookie worked after signing out | It was the token itself | It is derived from the token's id and its count of sign-outs, so no session is stored |
