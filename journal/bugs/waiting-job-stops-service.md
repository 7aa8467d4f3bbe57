# A job runs `before` and then waits for its turn

Open.

**Found by** an independent test of the file of jobs, by a model.

**How it showed.** Under `--max-backups`, a service that `before` had stopped stayed down for the whole wait in the queue.

**Cause.** A turn is granted by opening the backup's writer, which needs the series. That depends on the paths, which `before` may only then list.

**Fix.** None was tried. It needs a turn that can be held before the writer opens.
