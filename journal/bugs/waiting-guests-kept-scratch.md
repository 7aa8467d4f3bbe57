# Guests that awaited their commits kept their scratch space

**Found** by an independent test, before any release had it.

**How it showed.** With room for the reserves of two guests, about one backup in ten failed for lack of it.

**Cause.** Up to eight guests await their commits, and their scratch images were removed only after those.

**Fix.** The keeper empties the images as soon as it has released the guest. The next guest reads only once the keeper has answered.

**Test.** `later_guests_are_read_while_earlier_ones_await_their_commits`.
