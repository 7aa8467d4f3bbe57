# One rotten object at S3 stops a fill, and is never mended

Open.

Scripts: `rot-at-s3-stops-fill`. Found by an independent test of the mirror in S3, by a model.

**How it showed.** One bit flipped on a SeaweedFS server's disk. The server then answers HEAD, and cuts every GET short. A fill never got past that pack,
`check --mirror --read-data` ended with no report, the next push mended nothing, and a rotten manifest's spare wasn't read.

**Cause.** `S3::read` in `buckets/s3.rs` calls that `Unavailable`, which nothing takes for damage.

**Fix.** None was tried yet. A spare can be read after any error. Calling the object damaged needs proof that other reads work before and
after it, since a fill would otherwise leave out every pack while the server refuses all GETs.

**Test.** Only the script.
