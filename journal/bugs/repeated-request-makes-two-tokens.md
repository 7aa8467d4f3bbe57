# A repeated request made a second token

**Found by** an independent test of `cairn serve`, by a model.

**How it showed.** `POST /v1/tokens`, sent twice, left two valid tokens.

**Cause.** It had no `request_id`, and a secret that is stored only as a hash can't be shown again.

**Fix.** The request has an id. The secret follows from a stored salt and the server's credential, so the state folder alone still gives no token. A repeat after a revocation is refused.

**Test.** `a_repeated_request_makes_one_token_and_revives_none`.
