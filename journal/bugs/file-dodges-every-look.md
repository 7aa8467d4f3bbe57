# A file that dodged every listing was left out without a word

Scripts: `file-dodges-every-look`. Found by an independent test of the host's known bugs, by a model.

**How it showed.** A program moved a file between two folders, each time just before the backup listed the one that had
it. After 45 moves the backup exited 0 without it.

**Cause.** Only a file that some listing had shown could be named.

**Fix.** `walk/departures.rs` follows each rename between watched folders by its inotify cookie. A folder is named if it
holds something that moved in six looks and was seen in none.

**Test.** `a_file_that_dodges_every_listing_is_named` in `host/backup/src/tests/displacing.rs`.

Naming every folder that names still leave was rejected, since each mail server would exit 3 every night. So it stays
possible on a share or an overlay, beyond 1,000 changing folders, and for a file that moves into a fresh folder each
time.

Open on local disks too. With twelve copies of `a_file_that_dodges_every_listing_is_named` on two cores, the file was missing and
unnamed in 1 run of 24. The cause isn't known yet, so that test is left out of CI: run it with `--ignored`.
