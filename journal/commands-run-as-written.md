# A job's commands run as they were written

## The problem

`bash -e` passes over a failure left of `&&`, in a condition, in the background, and in a substitution whose status is dropped. Release 0.4.0 spliced
checks into the script, at places that it found by running `bash -n` on its prefixes. [Nine mends](bugs/failing-line-passes.md) didn't complete that, and one made it worse:
a check inside `$([ -f x ] && echo a; echo b)` ended the list early, and the job exited 0.

## Options

| Option | Result |
|---|---|
| Splice better, with a parser | Bash turns `-e` off for all that lies left of `&&`, whatever is put in. And a parser's mistake would change what runs |
| Refuse every script of several commands that has `&&`, `!` or `&` | It refuses SQL in quotes and `2>&1`, such as the manual's own recipe for MariaDB, and an upgrade would stop a fleet's backups |
| Run the text unchanged, mark what an `ERR` trap sees, and have a parser name the rest | Chosen. A parser's mistake costs a warning at most |

## The parser

Both candidates were given the 628 shell scripts of a Debian 12 system that `bash -n` accepts.

| Crate | Scripts that it couldn't parse | Other |
|---|---|---|
| `brush-parser` 0.5 | 0 | Rust; the parser of a shell that is tested against bash; a typed tree, so a new kind of command doesn't compile until it is handled |
| `tree-sitter-bash` 0.25 | 21 | 10 MB of generated C; made for editors; nodes are named by strings |

`yash-syntax` knows only POSIX's grammar, and is under the GPL. Bash itself judges syntax errors, by one `bash -n` for each command.

## The rule

The search carries two facts down the tree: whether `-e` and the trap apply, and whether anything looks at this command's status. A command with neither is named. That one rule
covers groups, loops, functions and substitutions. A test puts a failing command into each pair of 27 forms, and demands that bash fails, the trap marks, or the search names a line.

`[ -f x ] && a` is named too. Nothing tells a question from a guard such as `[ -s dump ] && mv dump good`, and guessing that is what went wrong before. `a || b` and `set +e` are the user's word that
the failure is handled.

The trap only leaves a mark, and the script runs on. Ending it by a signal would be another change to what the text does, and could keep an `after` from starting its service.
The mark's file is in memory, and arrives as standard input so that bash picks a free descriptor for it; a fixed number would collide with `exec 9>lock`.

The same held for all 39,366 triples, which was run once: 4,990 weren't named, and each of those failed.

After an error in arithmetic, such as `$((08 + 1))`, bash drops the outermost command and goes on to the next, with neither `-e` nor the trap. So the text is put between braces, which makes it one command.
A subshell that ends at such an error, or is killed, runs no trap either. Only naming every substitution would cover that, so the manual states it as a limit.

The parser overflowed its stack on 2,000 nested groups, and its time doubles with each nested `case`. A script that is over 14 deep is named as a whole.

## Smaller choices

- A syntax error, or a wildcard in `paths`, fails `--check`. In a run it costs only its own job, since those files ran before.
- A list stops at its first failure, in `after` too, as the lines of one command do.
- Wildcards aren't expanded. Named paths follow symlinks, and `/home/*/public_html` would let a customer choose what root saves.
- An empty dump fails, and isn't saved as a flawed snapshot. Nothing is lost by that, and `latest` stays the last dump that had rows.
