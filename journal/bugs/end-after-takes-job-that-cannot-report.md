# `--end-after` expires a job whose file has a mistake

**Found** by an independent test of the operator's tools, by a model.

**How it showed.** After a typo in the file of jobs, every run failed, and `--end-after` expired all of the job's snapshots.

**Cause.** A run that can't read the file records no failure, so the job passes for stopped.

**Open.** No fix was tried. [The same for revoked hosts](end-after-takes-revoked-host.md) is fixed.

**Test.** The expected failure `dev/open-bugs/cases/end-after-takes-job-that-cannot-report`.
