# `level` and `recover` gave the wrong code when no node answered

**How it showed.** An independent test, by a model, failed every command under `--json`. With no node running, `level` and `recover` gave `unavailable` where the manual promises `no_cluster`. For a host that doesn't
exist, `undelete --host` gave `no_such_snapshot`.

**Cause.** Both ask the nodes directly, and not through the ledger's client, which sets that code. So does a job that waits for its turn. `undelete` only filtered the trash by the name.

**Fix.** Each sets the code. `undelete` looks the host up when it has found nothing.

**Test.** `mistakes::a_script_tells_failures_apart_by_their_codes`.
