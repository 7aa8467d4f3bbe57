# A file server's late clock hid a second write

Scripts: `late-server-hides-second-write`. Found by an independent test of the known bugs of hosts, by a model.

**How it showed.** With `--trust-timestamps`, on a share with whole seconds that was two hours behind, a file was
written, saved, and written again in one second. The second version was never saved.

**Cause.** The host's clock decided that the ctime's tick was over.

**Fix.** The server's clock has reached every ctime that the pass has seen there, and has run on since. A file gets a
stamp only once that bound has passed its tick. A large file waits for that, up to 2 s, and a small one is read again
next time.

**Test.** `a_file_on_a_server_that_is_hours_behind_gets_a_stamp_only_once_its_second_is_over` in
`host/backup/src/tests/trusting.rs`.

The first version always waited, which cost a backup of one small file 2 s. **Still so.** A ctime from the server's
future but the host's past, as after the server's clock was set back, makes the bound too high. Spot checks now cover trusted shares, and find
such a write within 28 days (`a_write_that_a_trusted_share_hides_is_saved_and_named_within_28_days`).

[A later fix](set-back-server-hides-second-write.md) closed that timing. What is left is [a limit](../limits-of-reading.md).
