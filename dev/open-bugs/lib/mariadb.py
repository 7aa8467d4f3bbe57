"""A MariaDB of the script's own, and the guide's recipe for it."""

import os
import re

from lib.case import SOURCE, Started, W, attempt, put, sh, wait_for


def serve() -> None:
    """Starts the server for `mariadb`, and writes the recipe into the file of jobs."""
    options = f"--no-defaults --user=root --datadir={W}/mysql --tmpdir={W} --innodb-log-file-size=16M"
    sh(f"mariadb-install-db {options} --skip-test-db")
    Started(["/usr/sbin/mariadbd", *options.split(), "--skip-networking", f"--socket={W}/socket"])
    put(f"{W}/.my.cnf", f"[client]\nsocket={W}/socket\n".encode())
    os.environ["HOME"] = W
    wait_for("MariaDB", lambda: attempt("mariadb -e 'select 1'").returncode == 0)
    (recipe,) = (block for block in re.findall(r"```toml\n(.*?)```", open(f"{SOURCE}/docs/run.md").read(), re.S) if "mariadb-backup" in block)
    put("jobs.toml", recipe.replace("/var/tmp", W).encode())
