# A killed restore's drafts stayed in a read-only folder

**How it showed.** A restore by the folder's owner left them there.

**Cause.** A read-only folder is opened up only when a file in it is to change, and drafts are removed before that, as it is listed.

**Fix.** A removal that is refused is tried again with the folder opened up, and the folder then gets its mode back.

**Test.** `a_draft_goes_though_its_folder_has_been_made_read_only`.
