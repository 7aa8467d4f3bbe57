# A lone node that lost `node.toml` could not serve its disks again

**Found by** an independent test of keys, by a model.

**How it showed.** Once backups left out `node.toml`, a cluster of one node that lost its system disk had no copy of the file. The guide's only step was a drain, which needs a leader.

**Cause.** The guide to deploying has the admin delete the only other copy, and no command writes a node's certificate again.

**Fix.** The guides and the changelog now say to keep a copy with `admin.toml`, and to put it back. A command that writes the file again from `admin.toml` would be better, and isn't built.
