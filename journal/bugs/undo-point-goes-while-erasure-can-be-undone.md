# An undo point went while its erasure could be undone

**Found** by an independent test of the console, by a model.

**How it showed.** With a hold on one of the erased snapshots, the server removed the point when the grace period ended. `erase --undo` then worked, but the customer's work since the last backup was gone.

**Cause.** The notice named one of the former versions, and the erasure counted as final once that one's time was over, even before a collection.

**Fix.** It is final only when the version that the notice names has left the trash. From level 8, `Discard` first points the notice at another of the host's former versions that is no younger, if one is left. So the query that every backup makes stays one look-up.

**Cost.** Without collection such a point stays for its usual week. A held version from an earlier erasure of the same host keeps a later one from being final.

**Test.** `an_erasure_is_final_only_when_none_of_its_former_versions_is_left`.
