# Voters with old disks went on without asking a node that had taken a seat

**How it showed.** A test of [the bound on two old disks](../voters-seats.md#what-the-seats-dont-close) had eight nodes. Two voters died, two spare nodes took their seats, and a backup was confirmed. Then the four old voters started, two with old disks, beside one of the newcomers.
They went on without the backup, although that newcomer knew of the new seats. The leader had also followed the newcomer's log for a moment, so it could apply nothing more, not even the halt that others proposed.

**Cause.** A restarted voter asked only its voters and up to twelve nodes that it had last seen. Otherwise it depended on the newcomer calling first. And nothing took the lead from a node whose log differed from what it had applied.

**Fix.** A restarted voter gives every member that its disk knows 1.5 s to answer. A node that meets such a fork resigns.

**Test.** `restarts::two_old_disks_drop_no_backup_while_one_node_that_took_a_seat_is_up` in the simulation. No test reaches the resignation now.
