# Paused clients of an export held up another's large read

**Found by** an independent test of virtual machines, by a model.

**How it showed.** Four clients asked for 16 MiB each and stopped reading. Another's read of 4 MiB got no answer until they had gone.

**Cause.** Their replies held all of the room that connections share, and each connection's own reserve is 2 MiB.

**Fix.** A larger read that has waited a second for shared room is read and sent in pieces of 2 MiB, within the reserve. Memory stays bounded as before.

**Cost.** If such a read fails after its first piece, a client without structured replies loses its connection, as the protocol demands.

**Test.** `server::tests::a_large_read_comes_in_pieces_while_others_hold_the_shared_room`.
