# One rotten object at S3 stopped a fill, and was never mended

Scripts: `rot-at-s3-stops-fill`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** One bit flipped on a SeaweedFS server's disk. The server then answers HEAD, and cuts every GET short. A fill never got past that pack,
`check --mirror --read-data` ended with no report, the next push mended nothing, and a rotten manifest's spare wasn't read.

**Cause.** `S3::read` calls that `Unavailable`, which nothing took for damage.

**Fix.** `mirror/src/patience.rs` keeps an object that was read before as a witness. An object is damaged once it has failed for five minutes, counting only
failures before and after which the witness was read. A quicker verdict was ruled out: a server with one of its disks away for a while looks just the
same, and a restore must wait that out. The witness may come from a cache, so after 64 verdicts with no pack read between them [a sample decides](lost-volume-stops-fill.md).
The spare of a manifest or a catalogue is read after any error, or ten seconds.

**Test.** `mirror::outages` in the simulation, from `an_object_is_damaged_if_it_alone_keeps_failing` on.
