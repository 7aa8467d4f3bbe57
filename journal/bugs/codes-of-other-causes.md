# Some errors had the code of another cause

**How it showed.** An independent test, by a model, failed every command under `--json`. With no node running, `level` and `recover` gave `unavailable` where the manual promises `no_cluster`. For a host that doesn't
exist, `undelete --host` gave `no_such_snapshot`. A ledger that had halted, or was being recovered or filled, gave `denied`, whose remedy is another credential.

**Cause.** Both ask the nodes directly, and not through the ledger's client, which sets that code. So does a job that waits for its turn. `undelete` only filtered the trash by the name.

**Fix.** Each sets the code. `undelete` looks the host up when it has found nothing. A ledger that waits for the admin has a code of its own, `needs_recovery`.

**Test.** `mistakes::a_script_tells_failures_apart_by_their_codes`, and `upgrade::released::a_halted_ledger_...`.
