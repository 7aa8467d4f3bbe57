# The server refused a certificate that an editor had saved

**Found by** an independent test of `cairn serve` and the roles, by a model.

**How it showed.** It ended with "peer sent no certificates".

**Cause.** A byte order mark hid the first line of the PEM file.

**Fix.** Such marks are dropped from the certificate and the key.

**Test.** `every_described_route_needs_a_token_and_tls_works`.
