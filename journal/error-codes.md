# Error codes

## The problem

An error had a kind, which says what the caller should do next, and a sentence. A script could tell "no such snapshot" from "no cluster" only by the sentence, and ten decisions in the product rested on one too. Three
looked for words, and seven compared whole errors, so added context silently turned "the admin stopped this backup" into an ordinary refusal.

## Options for the wire

A failed call's head is the kind and the message in postcard, and 0.4.0 refuses stray bytes after them. Errors inside replies are in postbag, which skips a trailing field.

| Option | Result |
|---|---|
| More kinds | 0.4.0 reads an unknown kind as "a later build sent this", and would stop retrying |
| A third field in the head | 0.4.0 can't decode any error |
| The code inside the message | People would read it, and 0.4.0's comparisons of whole errors would fail |
| The code in the frame's bulk, and as a trailing field in replies | 0.4.0 ignores both. Chosen |

The code travels by name, so the list can be reordered, and an unknown name falls back to the kind's general code. The kind stays a field of its own, since a missing credential file is `NotFound` and a damaged
one `Invalid`, and a script wants one code for both.

0.4.0 sends no code, and this release must still know that its nodes are crowded, or have stopped a backup. So one table, where an error is received, knows nine of 0.4.0's texts. It applies only if no code came, and
that release's texts can no longer change. Four of our own texts must stay too, because 0.4.0 decides by them. The table and that duty end with the next release.

## Where `--json` prints it

Standard output would be handier. But `check` prints a report and then fails, `ls` may fail in mid-list, and `id=$(cairn backup --json | jq -r .snapshot)` would get "null" where it got nothing. So it is the last line
of standard error, after the line for people, which scripts may already match.

## What still reads text

S3's refusals are told apart by the codes in their bodies, such as `InvalidObjectState`, which the library hands over only as text. Those are part of S3's protocol. A listing that breaks off is now known by the error's type.
