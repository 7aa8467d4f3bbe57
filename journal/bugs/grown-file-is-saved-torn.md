# A file that grew was saved in a state that it never had

Found by an independent test of a host's backups, by a model.

**How it showed.** A member was added to a zip archive while the backup read its start. The snapshot had the new bytes, cut to the old
length, with exit 0.

**Cause.** Two equal reads prove that the bytes were there at once, but not that the file then had the size of its opening.

**Fix.** The first read goes on to the file's present end, and the second covers all of that. The file is saved as it was between the two,
so a log has the lines that came while it was read. Its last section and what it has gained are read three times, mostly from the page
cache. A file that outruns the reader by 1 GiB is named.

Summing the file's end at its opening would be cheaper, but misses an image whose tables lie in the middle. If a writer never pauses for as
long as one call, the end is taken from a short read, which leaves only the bytes of that call unproven.

**Test.** `changes::a_file_that_grows_while_it_is_read_is_saved_in_a_state_that_it_had`. It replaces a test that demanded the size at the
opening.
