# A second conversion overwrote the file of jobs

Found by an independent test, by a model.

**How it showed.** `backup.conf` came back, as configuration management would bring it. The package's next upgrade overwrote `jobs.toml` and `environment`, with the dumps that had been added there, and kept no copy.

**Cause.** The conversion set the old file of jobs aside only if `jobs.toml.unused` didn't exist, and always replaced `environment`.

**Fix.** It refuses while `backup.conf.converted` exists. It sets the file of jobs aside under a free name, and adds to `environment`.

**Test.** `nothing_that_someone_has_written_is_lost`.
