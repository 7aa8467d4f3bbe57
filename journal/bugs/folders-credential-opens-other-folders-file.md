# A folder's credential opened parts of another folder's file

**How it showed.** `2027-01-06/db.sql` was stored as patches on `2027-01-05/db.sql`. A credential for the later folder alone could open those bases.

**Cause.** A new folder is compared with a neighbour whose name differs only in its numbers, and its files took their old content from that listing. So did a stream whose path had a date in a folder.

**Fix.** Such a listing still spares the reading of files that are the same inode, but offers no content. A file that was moved keeps its own earlier version as its base.
Dumps in dated folders lose their patches, and share only whole chunks. To keep them, a folder's credential would have had to be refused for every folder that has such a neighbour.

**Test.** `bases::a_folders_credential_opens_nothing_of_a_similar_file_elsewhere`, which used to expect the failure.
