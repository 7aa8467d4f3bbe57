"""Drives the built product from outside, on a cluster that `cairn dev` starts."""

import json
import os
import random
import shutil
import signal
import stat
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from hashlib import file_digest
from pathlib import Path
from typing import Any

CAIRN = Path(os.environ.get("CAIRN_BIN", "target/release/cairn")).resolve()
MIB = 1 << 20


def need(holds: object, otherwise: str) -> None:
    if not holds:
        sys.exit(otherwise)


def until(holds: Callable[[], object], seconds: float, otherwise: str) -> None:
    end = time.monotonic() + seconds
    while not holds():
        need(time.monotonic() < end, otherwise)
        time.sleep(0.2)


def each(work: Callable[[Any], Any], items: Any, at_once: int = 300) -> list[Any]:
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


def fill(folder: Path, seed: int, files: int, size: int) -> Path:
    """Writes incompressible files; the same seed gives the same content."""
    folder.mkdir(parents=True, exist_ok=True)
    draw = random.Random(seed)
    for i in range(files):
        (folder / f"s{seed}-{i}").write_bytes(draw.randbytes(size))
    return folder


def describe(root: Path) -> dict[str, tuple[Any, ...]]:
    found = {}
    for path in root.rglob("*"):
        s = path.lstat()
        body: Any = os.readlink(path) if stat.S_ISLNK(s.st_mode) else s.st_rdev
        if stat.S_ISREG(s.st_mode):
            with path.open("rb") as f:
                body = (file_digest(f, "sha256").digest(), s.st_nlink)
        attrs = {k: os.getxattr(path, k, follow_symlinks=False) for k in os.listxattr(path, follow_symlinks=False)}
        found[str(path.relative_to(root))] = (s.st_mode, s.st_uid, s.st_gid, s.st_mtime_ns, body, attrs)
    return found


class Cluster:
    def __init__(self, work: Path) -> None:
        self.work = work
        self.started: list[subprocess.Popen[str]] = []
        self.nodes: list[dict[str, Any]] = []

    def spawn(self, who: str, *args: object, cache: Path | None = None) -> subprocess.Popen[str]:
        config = self.work / ("cluster/admin.toml" if who == "admin" else f"{who}.toml")
        env = os.environ | {"CAIRN_CONFIG": str(config), "CAIRN_CACHE_DIR": str(cache or self.work / "cache" / who)}
        child = subprocess.Popen([CAIRN, *map(str, args)], env=env, text=True, errors="replace", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        self.started.append(child)
        return child

    def daemon(self, *args: object) -> subprocess.Popen[str]:
        with (self.work / "log").open("a") as log:
            self.started.append(subprocess.Popen([CAIRN, *map(str, args)], stdout=log, stderr=log, text=True))
        return self.started[-1]

    def finish(self, child: subprocess.Popen[str]) -> str:
        out, err = child.communicate()
        need(child.returncode == 0, f"{child.args[1]} exited {child.returncode}: {' '.join(err.split())[-150:]}")
        return out

    def ask(self, who: str, *args: object) -> Any:
        return json.loads(self.finish(self.spawn(who, *args, "--json")))

    def enrol(self, names: list[str]) -> list[str]:
        each(lambda n: self.finish(self.spawn("admin", "host", "add", n, "--out", self.work / f"{n}.toml")), names, 8)
        return names

    @contextmanager
    def restored(self, who: str, snapshot: str, source: Path) -> Iterator[Path]:
        """Restores with an empty cache."""
        with tempfile.TemporaryDirectory(dir=self.work) as out:
            self.finish(self.spawn(who, "restore", snapshot, f"{out}/to", cache=Path(out, "cache")))
            yield Path(f"{out}/to{source}")

    def verify(self, who: str, snapshot: str, source: Path) -> None:
        with self.restored(who, snapshot, source) as copy:
            want, got = describe(source), describe(copy)
        wrong = [ascii(k) for k in want.keys() | got.keys() if want.get(k) != got.get(k)]
        need(want and not wrong, f"WRONG RESTORE of {who}: {len(wrong)} differ, such as {wrong[:3]}")

    def check(self) -> None:
        self.finish(self.spawn("admin", "check", "--read-data"))

    def index(self) -> set[str]:
        return set(self.finish(self.spawn("admin", "index", "dump")).split())

    def restart(self, node: dict[str, Any]) -> None:
        node["pid"] = self.daemon("node", "--dir", node["dir"]).pid

    def wait_for(self, field: str, value: object, seconds: float) -> None:
        until(lambda: self.ask("admin", "status")[field] == value, seconds, f"{field} isn't {value} after {seconds} s")


@contextmanager
def cluster(*flags: str) -> Iterator[Cluster]:
    need(CAIRN.exists(), "no release build of cairn")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("out of time"))
    c = Cluster(Path(tempfile.mkdtemp(prefix="bar-")))
    try:
        c.daemon("dev", "--dir", c.work / "cluster", *flags)
        log = c.work / "log"
        until(lambda: any(x.startswith("ready") for x in log.read_text().splitlines()), 20, "cluster not ready in 20 s")
        c.nodes = json.loads((c.work / "cluster/nodes.json").read_text())
        yield c
    finally:
        for child in c.started[1:]:
            child.kill()
        for child in c.started[:1]:
            child.terminate()
            child.wait(10)
        shutil.rmtree(c.work, ignore_errors=True)
