"""The file of jobs, and a calendar that can be moved on."""

import datetime
import glob
import json
import os
import time
from typing import Any

from lib.case import Ended, W, put, wait_for
from lib.nodes import down, healthy, must, run, status, up

FAKETIME = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
os.environ["CAIRN_STATE_DIR"] = f"{W}/state"


def write_job(**keys: object) -> None:
    lines = (f"{key} = {json.dumps(value)}\n" for key, value in {"name": "night", **keys}.items())
    put("jobs.toml", "".join(["[[job]]\n", *lines]).encode())


def run_jobs(*words: str, **options: Any) -> Ended:
    return run("h", "--json", "run", "--jobs", f"{W}/jobs.toml", *words, **options)


def snapshot_of(jobs: Ended) -> str:
    return str(jobs.json[0]["backup"]["snapshot"])


def set_calendar(when: str) -> None:
    """Restarts the only node with its calendar at a time of next year, such as `03-31 02:00`. Later commands get the same calendar."""
    ahead = datetime.datetime.fromisoformat(f"{datetime.date.today().year + 1}-{when}+00:00").timestamp() - time.time()
    os.environ.update(TZ="UTC", LD_PRELOAD=FAKETIME, FAKETIME=f"{int(ahead):+d}", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
    down("n0")
    up("n0")
    assert healthy()


def snapshots() -> dict[str, Any]:
    return {snapshot["id"]: snapshot for snapshot in must("admin", "--json", "snapshots").json}


def host_flags() -> list[str]:
    return [why for why, hosts in status()["hosts"].items() if isinstance(hosts, list) and "h" in hosts]


def until_expired() -> None:
    """Waits until the cluster's own schedule has expired all that its policy lets go."""
    wait_for("expiry", lambda: not must("admin", "--json", "forget", "--policy", "--dry-run").json["forgotten"])
