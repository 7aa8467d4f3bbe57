# The audit record and a refused drain used internal notation

Found by an independent test of the manual, by a model.

**How it showed.** `cairn audit` printed Rust's structs for `policy set` and `mirror schedule`. A refused drain named the node by its number.

**Cause.** Neither had been given words of its own.

**Fix.** The record shows the command's options, and the refusal the node's name.

**Test.** `a_policy_and_a_schedule_are_described_by_their_options`, and the refused drain in `operations.rs`.
