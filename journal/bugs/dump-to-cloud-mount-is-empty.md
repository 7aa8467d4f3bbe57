# `dump` exited 0 with nothing stored

Also: `dump-ignores-failed-close`.

**Found by** an independent test of the targets of restores, by a model.

**How it showed.** On a mount that uploads when a file is closed, the output was empty.

**Cause.** `Thin` closed a copy of the descriptor before writing, which ended the upload. Rust's standard output then took each `EBADF` for success. Nothing looked at the last close.

**Fix.** All commands write to the descriptor directly, and close a copy of it at the end. `Thin` makes no copy, and isn't used on FUSE.

**Test.** `reading::output`.

**Cost.** A dump onto FUSE writes its zeros.
