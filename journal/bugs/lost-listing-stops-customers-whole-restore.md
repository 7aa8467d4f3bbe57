# One lost listing stopped a customer's whole restore

**How it showed.** An independent test of the console, by a model, found this. Nothing was restored, even as a copy, and the error named no folder.

**Cause.** The survey of what the customer may read failed at a folder that it couldn't judge.

**Fix.** That folder is left out and named. A restore that replaces files without an undo point still fails, as the home may have the last copy of a lost file, and it now names the folder.

**Test.** `crates/cairn/tests/cluster/serve/damaged.rs`.
