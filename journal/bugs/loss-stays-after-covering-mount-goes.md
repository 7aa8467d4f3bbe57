# A folder that a mount had covered stays a loss once it is back

Open. Scripts: `loss-stays-after-covering-mount-goes`. Found by an independent test of mounts, by a model.

**How it shows.** An empty file system covers a folder for a night, which is rightly a loss. After it is unmounted, every backup exits 3 and says that the folder is no longer mounted.

**Cause.** `Judge::still_lacks` ties an old loss to any mount that the last snapshot had and tonight's lacks, and then ignores what is there.

**Not chosen.** Ending the loss if enough data is there. A disk that lost its files and was then unmounted, over an old copy of them, would give up its last good snapshot. A fix needs
the loss to record whether the held snapshot had that mount. It wasn't built.
