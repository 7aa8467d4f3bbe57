# A purge of an overshot bucket frees nothing that was forgotten since the last push

**Found** by an independent test of the mirror, by a model.

**How it showed.** Four purges exited 1, and each advised another.

**Cause.** Only a commit dates packs as unneeded, and that bucket takes no write.

**Open.** No fix was tried.

**Test.** The expected failure `dev/open-bugs/cases/overshot-mirror-keeps-undated-packs`.
