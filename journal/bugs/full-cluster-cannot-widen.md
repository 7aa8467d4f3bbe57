# A full cluster couldn't change to a wider code

It was on the list of known bugs (W9).

**How it showed.** Six full nodes at 1+2 accepted `code set 4+2`, which would have freed half of their space. `Recoding` stayed for good.

**Cause.** No round began, and none would have widened a pack, until `k+m` nodes had room outside their reserves.

**Fix.** While a change to a wider code lasts, a round may use the reserves for as long as every node has half of its own left.
Such a round begins only if no slot is moving, since moves may be making room.

**Cost.** While only some nodes have room, a pack may be written under a code in between, and so twice.

**Test.** `health::reshaping::a_cluster_whose_nodes_are_all_full_gains_room_by_a_wider_code`.

The list's other half, that a bad sector in a volume's tail is scanned again at each start, is how the shards behind it get another
chance. That stays.
