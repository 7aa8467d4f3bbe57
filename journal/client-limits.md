# Fitting a client to its limits

## The problem

A client sized its threads and buffers by the machine's cores. With few tasks allowed, tokio panicked when it couldn't start a thread,
and a panic aborts. Tokio also queues blocking work when a further thread is refused, so a pass that held the only blocking thread could
wait for itself.

## Options

| Option | Outcome |
|---|---|
| Handle each refused thread where it is asked for | The walk already did. Tokio doesn't tell its caller, and this does nothing for memory |
| Start threads until one is refused, to count them | For that moment the user's other programs can't fork. Not built |
| Read the limits once, and lower the count of cores | Chosen. Threads and most buffers already follow that one number |

Other programs may take the spare tasks later. So a client under a low limit starts two blocking threads at once, and no client lets
an idle one end. Without a low limit it starts no more threads than before.

## Figures

A development build on 32 cores, with 256 MiB of new large files and 3,000 small ones, under a control group's limit on memory.
Each is one run. The peak counts the program's own pages.

| Limit, MiB | Backup's peak | Restore's peak |
|---|---|---|
| 200 | 86 | 85 |
| 128 | 69 | 86 |
| 64 | 68 | 82 |
| 48 | 68 | Killed |

The reader's windows and the packs have fixed least sizes, so about 64 MiB is the floor. A lower limit isn't refused, since a small
backup or restore never fills those buffers.
