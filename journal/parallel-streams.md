# Cutting a stream on several threads

One thread cuts, hashes and patches a stream. A changed dump of 527 MB takes 0.65 to 0.93 s from `cat`, where the pipe alone takes 0.24.

The commit "Cut a changed dump on up to three threads" let threads take turns at the stream, a section each. One that got its section within 60 ms passed the turn on and cut from its buffer. Otherwise it
cut the bytes as they came, so that a slow dump took little memory. Six runs each, alternately, on four cores of a machine with a load of five times its cores:

| | One thread | Three |
|---|---|---|
| Seconds | 0.71 (0.65-0.93) | 0.78 (0.69-0.86) |
| Processor seconds | 0.73 | 0.91 |
| MiB | 45 | 137 |

It gained nothing there, and so was taken out again. The load may have hidden a gain, so it is worth timing on idle cores. The thread that fills the reserve copies each byte twice, and hands over 64 KiB at a time,
which is the other suspect. Neither was looked into.
