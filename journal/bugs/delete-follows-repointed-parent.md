# A restore followed a repointed link above a named folder

**Found by** an independent test of restores, by a model. Release 0.6.0 has it too.

**How it showed.** After a backup of `app/current/public` and a new release behind `current`, a restore in place replaced and deleted the new release's files, with exit 0.

**Cause.** The record had only the links that were named themselves, and a restore trusted every link above a named path.

**Fix.** The record also has each link above a named path, with its end. A restore only adds behind such a link if it now ends elsewhere. A folder that has since become a link, such as a moved `/home`, is followed as before, and so is every such link with a snapshot from before level 7.

**Test.** `so_is_one_that_the_backup_followed_above_a_named_folder`.
