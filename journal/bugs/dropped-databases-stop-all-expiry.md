# Frequent losses that nobody accepts stop all expiry

**Found by** an independent test of expiry, by a model. It is still open, and the script `dropped-databases-stop-all-expiry` shows it.

**How it shows.** A job dumps each customer's database, and every third night one is dropped. Under `--keep-last 3`, all 60 snapshots stay.

**Cause.** Each standing loss keeps what the rules picked before it. Every one of the 60 is among the last three that have some database.

**Why it stays.** Any snapshot that expired would break [the rule](../expiry-and-losses.md) that only people accept a loss. Keeping just the last snapshot of each older loss would bound the number,
but the last dump of a database that broke and then vanished is the one most likely to be bad. `--accept-loss` on the dumps' folder ends the growth.
