# Cutting a stream on several threads

One thread cut, hashed and patched a stream. A changed dump of 527 MB took 0.65 to 0.93 s from `cat`, where the pipe alone takes 0.24.

## A first attempt

The commit "Cut a changed dump on up to three threads" let threads take turns at the stream, a section each. One that got its section within 60 ms passed the turn on and cut from its buffer. Otherwise it
cut the bytes as they came, so that a slow dump took little memory. Six runs each, alternately, on four cores of a machine with a load of five times its cores:

| | One thread | Three |
|---|---|---|
| Seconds | 0.71 (0.65-0.93) | 0.78 (0.69-0.86) |
| Processor seconds | 0.73 | 0.91 |
| MiB | 45 | 137 |

It gained nothing there, and so was taken out again. The load may have hidden a gain. But each byte was also copied three times on its way to the cutting, and handed over 64 KiB at a time.

## The reserve deals out the sections

The reserve now keeps each block as it was read, by its offset, and each thread takes those of its own section as they come. No turns or deadlines are needed: a slow dump is consumed at once, and takes no memory, and a fast one
runs up to a section ahead for each further thread, [as long as little of it is new](bugs/wholly-changed-dump-read-far-ahead.md). The pipe has a mebibyte, and reads take 256 KiB. These changes weren't timed apart.

`cairn-lab data-paths --parts dump --rounds 3 --mebibytes 256`, alternately, under a load of four times the machine's cores. `cat` into `cksum` took 0.40 s a GB.

| | Before | After |
|---|---|---|
| Two cores: seconds a GB | 1.36 (1.20-1.50) | 0.93 (0.83-1.35) |
| Processor seconds, with `cat`'s; MiB | 1.53; 45 | 1.40; 78 |
| All cores: seconds a GB | 1.30 (1.03-1.77) | 0.84 (0.77-1.11) |
| Processor seconds; MiB | 1.76; 48 | 1.83; 118 |

So two cores are three quarters busy, and more cores reach half of the pipe's rate. Under a load of seven times the cores nothing was gained: 3.1 s a GB, for 2.6 before, and 9.1 for bupstash.
The sleeps of a backup of 400 MiB fell from 9,200 to 3,700. Idle cores have yet to be tried.
