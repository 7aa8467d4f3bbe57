# Stopping the unit killed a long `after`

Found by an independent test of the package, by a model.

**How it showed.** The service that `before` had stopped stayed down.

**Cause.** systemd's default allows 90 seconds.

**Fix.** Both units allow two hours. Without any limit, an `after` that hangs would keep the timer from ever starting another backup.

**Test.** None in the project, since it would have to wait out systemd's default.
