# A file on a share got its twin's bytes

Scripts: `share-saves-twin-with-wrong-bytes`. Found by an independent test of the product's reports, by a model.

**How it showed.** Two builds of an image with fixed times were seen through one share. The hard-linked files of the
second were saved with the bytes of the first, with exit 0.

**Cause.** A reading on a share was tied to its name and to its folder's inode number, which the two builds had in
common.

**Fix.** It is tied to the path.

**Test.** `a_reading_on_a_server_serves_no_other_path_whatever_its_numbers` in `host/walk/src/readings.rs`.
