# A full bucket in Garage was taken for bad keys

Found by an independent test of public reports, by a model, with a mock of the server.

**How it showed.** A push to a bucket at its quota blamed the keys and the clock. It never dropped what had expired, so the mirror stayed full.

**Cause.** Garage refuses such a write with `AccessDenied`, and gives the reason only in the message. Cairn drops a refusal's message, since it may repeat secrets.

**Fix.** The message is searched for Garage's words before it is dropped. They are the same for its quotas of bytes and of objects.

**Test.** `a_mirror_with_no_room_for_a_catalogue_frees_itself`, whose server now refuses as Garage does. The test beside it keeps the code `QuotaExceeded`.
