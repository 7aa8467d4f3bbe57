# An import vouched for today's symlink

**Found by** an independent test of imports, by a model.

**How it showed.** A site was a folder when restic saved it, and a symlink to a shared folder when it was imported. A restore in place followed the link, and replaced that folder's files.

**Cause.** `followed_links` looked at this machine's paths, though the walk had read another folder in their place.

**Fix.** A restore ignores the links that an import has recorded, which also covers the imports that exist. The first fix also recorded no link for any path with `--read-from`. That kept an ordinary backup
from a frozen copy from being restored through its link, which an existing test showed, so it was taken back.

**Cost.** Behind such a link, a restore of an import only adds files, unless the link's end is made its target.

**Test.** `migrating::an_import_does_not_vouch_for_a_link_that_this_machine_has_today`.
