# CI's install could remove `qemu-img`

**How it showed.** On a new machine with the `qemu-utils` of backports, five steps failed and the tests of guests were skipped. An independent test, by a model, found it.

**Cause.** Installing `qemu-system-x86` removes that package, after `.ci/run` has looked for its program.

**Fix.** `.ci/run` looks again after the install. A step that fails now also begins with its name and its last lines, and no step that passes prints the word "FAILED".
