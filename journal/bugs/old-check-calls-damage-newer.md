# 0.2.0's `check` calls real damage a newer format

Open.

**Found by** an independent test of the known bugs, by a model.

**How it shows.** At level 3 it exits 1 over a chunk with wrong bytes, but advises an upgrade and names no pack.

**Why it stays.** The behaviour lies in the released program. It can't tell damage from a format that it doesn't know, and an
upgraded `check` names the pack.
