# An error in reading an undo point removed it

**Found by** a reading of the code, by a model.

**How it showed.** The server couldn't read a point's list as its task ended. It removed the point, and with it the only copy of what the restore had replaced.

**Cause.** Any failure to read counted as a list that was never finished.

**Fix.** Only a list that is missing, or fails its checksum, counts so. A task also never writes over an existing point, as a repeated request could if the first one's record had been unreadable at the server's start.

**Test.** `an_undo_point_outlasts_an_error_in_reading_it`.
