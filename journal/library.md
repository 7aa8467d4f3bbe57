# A library under the commands

## The problem

The binary held real logic: the safe order of a policy's change, enrolment and its undoing, what `latest` means. Replies were `json!` literals, alarms were only text, and prompts came in mid-operation. No server could
use any of it.

## Decisions

**Warnings go to a listener, not into the reply.** A list in each reply was the first idea. But a warning must come before a long listing or a restore, and must survive an operation that then fails. So a `Call` is a shared
connection and one caller's listener, and each `Notice` has a severity and a topic.

**A plan is a value with private fields.** Only planning can make one, and `carry_out` consumes it. A callback for consent would hold a request open while a person thinks. A server that keeps no state plans again, compares
that with what was agreed, and carries it out. `recover` is the exception: it must ask the nodes again after sealing them, so its plan is only a proposal. `forget` has a dry run, and takes ids.

**Long replies are pulled.** `Listing` and `Dump` are opened, read and closed, so a slow reader slows the walk, and a server knows of a missing path before it has sent a header.

**One type serves JSON and text.** Fields that 0.4.0 didn't print are skipped in JSON. An object's keys now come in the order of the struct, where `json!` sorted them.

**`Connection` lies with the credentials, among the host's crates,** because the job runner needs it and mustn't depend on the front.

## What the move found

- Whether a change was fragile was one flag for the whole connection, so a server would have warned every later caller. It now belongs to the call.
- The parser of the command line enforced rules that the logic didn't. `policy clear` for a job without its host would have cleared the fleet's policy. The library now checks such rules itself.
- A check isn't `Send`, through closures over borrowed slices, and it blocks on its scratch disk anyway. It stays so, with the fill and the recovery that end in one. A test compiles only if all others can move between threads.

## How it was checked

Each command ran with 0.4.0 and with the new program against one cluster of 0.4.0, as text and as JSON, with the admin's, a host's and operators' credentials. Output, standard error and exit code were compared, with
free space and times masked. They differed only by what other changes of this release add.
