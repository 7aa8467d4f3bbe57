# Stored structs with numbered fields

**Problem.** Postcard goes by position, so no stored struct could gain a field. Level 4's state was a struct `Fourth` of ten unrelated
fields after the rest, a hash was stored as a hold dated `u64::MAX`, and the field `uptime` held excludes, coverage, peaks and links. Hosts'
ids and keys needed fields in `Host`, and jobs in `Job`.

One struct in memory has to serve four formats: postcard at levels 3 and 4, byte for byte; the wire and a mirror's remnant, by position, for
0.4.0; names, for the conversion to levels 1 and 2 and for JSON; and the new one. Two builds at one level must also give the same bytes, since
replicas compare digests.

| Option | Why not, or why |
|---|---|
| Postbag's `Slim`, as on the wire | It can't leave a field out. A build with one more field has another digest |
| Postbag's `Full`, with `#[serde(rename = "_3")]` on each field | The numbers would replace the names in JSON and in the conversion. Postcard would also try to read each added field, so every type would need a frozen copy |
| `minicbor`, whose derive has numbers | Its traits are not serde's, so the wire would still need each added field skipped for postcard and kept for Postbag. Every collection would need an encoder |
| A struct `Fifth` | It is the problem again |
| A derive that declares the struct to serde once for each form | **Chosen.** It is about 150 lines, and encodes nothing itself. The bytes are those of Postbag's `Full` |

Only the last was built. The others fell on reading the libraries' source or documentation.

Serde doesn't tell a type which encoder is at work, so a thread-local does, as in Postbag itself, which keeps its own private.

**What is easy to get wrong.** Postcard now drops added fields. So an entry for level 3 or 4 is encoded with a flag that notes any drop, and is
then refused. Three places hashed or measured a command by its postcard bytes: a writer's history, the note of what is being asked, and the audit
record's size. Two commands that differ only in an added field would have been one. They now use `numbered::canonical`, which gives the old
bytes where those lose nothing.

**What stays.** A remnant keeps level 4's layout, in `state/level4.rs`, because 0.4.0 reads it from nodes and mirrors. Enums go by their variants'
names, since Postbag has only 60 numbers and there are over 80 commands.

**Cost.** `examples/large.rs` with 10,000 snapshots whose sealed parts have 150 bytes, one run each, in an unoptimised build on a busy machine.
Only the sizes are exact.

| | Level 4 | Level 5 |
|---|---|---|
| The state | 2,709,422 bytes | 3,344,283 bytes, or 63 more for each snapshot |
| A digest | 58 ms | 211 ms |
| Decoding the state | 90 ms | 432 ms |
| 20,000 commits | 6.1 s | 6.8 s |

A digest is taken away from the ledger's lock. Keeping it up to date with each commit would end that cost.
