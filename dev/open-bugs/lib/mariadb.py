"""A MariaDB of the script's own, and the manual's job for it."""

import os

from lib.case import SOURCE, Started, W, attempt, call, put, wait_for
from lib.jobs import run_jobs
from lib.nodes import argv

GUIDE = open(f"{SOURCE}/docs/run.md").read().split("# MariaDB")[1]


def start_mariadb(*options: str) -> None:
    """Also writes the manual's job to jobs.toml, and has every client use this server."""
    put("jobs.toml", GUIDE.split("```toml")[1].split("```")[0].encode())
    own = ["--no-defaults", "--user=root", f"--datadir={W}/db", "--innodb-log-file-size=64M"]
    call("mariadb-install-db", *own, "--skip-test-db")
    Started(["mariadbd", *own, f"--socket={W}/db.sock", "--skip-networking", *options])
    put("root/.my.cnf", f"[client]\nsocket={W}/db.sock\n".encode())
    os.environ["HOME"] = f"{W}/root"
    wait_for("MariaDB", lambda: attempt("mariadb -e 'select 1'").returncode == 0)
    assert sql("select @@datadir").startswith(W)


def sql(text: str) -> str:
    return call("mariadb", "--default-character-set=utf8mb4", "-NB", "-e", text)


def save_and_reload() -> None:
    """Runs the job, drops the database `shop`, and loads it as the manual says."""
    assert run_jobs().code == 0
    sql("drop database shop")
    load = GUIDE.split("/mariadb/shop.sql | ")[1].split("`")[0]
    call("bash", "-o", "pipefail", "-c", f'"$@" | {load}', "-", *argv("h", "dump", "latest", "/mariadb/shop.sql"))
