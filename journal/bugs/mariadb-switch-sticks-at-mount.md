# The way back for a whole MariaDB server stuck at a mount point

**Found by** an independent test of the recipes, by a model.

**How it showed.** With a database on a volume of its own, the switch stopped halfway with the server locked out, and no second run could finish it.

**Cause.** The switch renames each entry of the data folder, and a mount point can't be renamed.

**Fix.** The block refuses such a folder before it copies anything. It has no test of its own in the project.
