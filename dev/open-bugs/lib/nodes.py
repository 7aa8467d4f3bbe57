"""Drives the built product on a cluster formed as docs/deploy.md says. Importing it enters a scratch folder, W."""

import atexit
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import types
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

BIN = os.path.realpath(os.environ.get("CAIRN_BIN", "target/release/cairn"))
W = os.path.realpath(tempfile.mkdtemp(prefix="cairn-"))
PROCS: list[subprocess.Popen[bytes]] = []
UNDO: list[Callable[[], object]] = []
os.chdir(W)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def _clean() -> None:
    for p in PROCS:
        if p.poll() is None:
            p.kill()
            p.wait()
    for f in UNDO:
        f()
    os.chdir("/")
    subprocess.run(["rm", "-rf", W])


def argv(who: str, *a: object) -> list[str]:
    return [BIN, "--config", f"{W}/{who}.toml", "--cache-dir", f"{W}/cache-{who}", *map(str, a)]


class Started(subprocess.Popen[bytes]):
    "A process whose output goes to the files o and e, and which began at the time t."

    def __init__(self, cmd: Sequence[str], **k: Any) -> None:
        self.o, self.e, self.t = tempfile.TemporaryFile(dir=W), tempfile.TemporaryFile(dir=W), time.time()
        super().__init__(cmd, stdout=self.o, stderr=self.e, **k)


def start(cmd: Sequence[str], **k: Any) -> Started:
    p = Started(cmd, **k)
    PROCS.append(p)
    return p


def finish(p: Started, limit: float = 300) -> types.SimpleNamespace:
    while not (w := os.wait4(p.pid, os.WNOHANG))[0]:
        if time.time() - p.t > limit:
            os.kill(p.pid, 9)
        time.sleep(0.003)
    p.returncode = os.waitstatus_to_exitcode(w[1])
    PROCS.remove(p)
    p.o.seek(0)
    p.e.seek(0)
    r = types.SimpleNamespace(
        rc=p.returncode,
        out=p.o.read().decode(errors="replace"),
        err=p.e.read().decode(errors="replace").strip(),
        s=round(time.time() - p.t, 2),
        cpu=round(w[2].ru_utime + w[2].ru_stime, 2),
        mib=w[2].ru_maxrss >> 10,
    )
    p.o.close()
    p.e.close()
    try:
        r.j = json.loads(r.out)
    except ValueError:
        r.j = None
    return r


def run(who: str, *a: object, limit: float = 300, **k: Any) -> types.SimpleNamespace:
    return finish(start(argv(who, *a), **k), limit)


def must(who: str, *a: object, **k: Any) -> types.SimpleNamespace:
    r = run(who, *a, **k)
    if r.rc:
        print("setup failed:", a[:3], r.rc, r.err[-500:])
        sys.exit(2)
    return r


NODE: dict[str, subprocess.Popen[bytes]] = {}


def _addr() -> str:
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{s.getsockname()[1]}"


def up(n: str, pre: Sequence[str] = ()) -> None:
    NODE[n] = subprocess.Popen([*pre, BIN, "node", "--dir", f"{W}/{n}"], stderr=open(f"{W}/{n}.log", "a"))
    PROCS.append(NODE[n])


def down(n: str) -> None:
    NODE[n].kill()
    NODE[n].wait()


def setting(n: str, line: str) -> None:
    t = open(f"{n}/node.toml").read()
    open(f"{n}/node.toml", "w").write(line + "\n" + t)


def add_node(n: str, domain: str | None = None, extra: str = "") -> str:
    token = must("admin", "node", "invite", n, "--address", (a := _addr()), "--domain", domain or n).out.strip()
    subprocess.run([BIN, "node", "join", token, "--dir", n], check=True, capture_output=True)
    setting(n, extra)
    up(n)
    return a


def status() -> dict[str, Any]:
    return run("admin", "--json", "status").j or {}


def healthy(limit: float = 90) -> bool:
    end = time.time() + limit
    while time.time() < end:
        if (s := status()).get("healthy") and all(n["state"] != "invited" for n in s["nodes"]):
            return True
        time.sleep(0.3)
    return False


def cluster(count: int = 1, domain: Callable[[int], str] = lambda i: f"n{i}", extra: str = "", planned: int = 0) -> None:
    "Nodes n0.. on loopback, formed as docs/deploy.md says, with default settings, and a host h."
    subprocess.run(
        [BIN, "init", "n0", "--address", (a := _addr()), "--domain", domain(0), "--nodes", str(planned or count), "--dir", "n0", "--out", "admin.toml"],
        check=True,
        capture_output=True,
    )
    setting("n0", extra)
    up("n0")
    every = [a] + [add_node(f"n{i}", domain(i), extra) for i in range(1, count)]
    t = open("admin.toml").read()
    open("admin.toml", "w").write(t.replace(f'"{a}"', json.dumps(every)[1:-1]))
    assert healthy()
    host("h")


def host(n: str) -> None:
    must("admin", "host", "add", n, "--out", f"{n}.toml")


def put(path: str, data: bytes) -> None:
    os.makedirs(os.path.dirname(path), exist_ok=True)
    f = open(path, "wb")
    f.write(data)
    f.close()


def verdict(bad: object, line: str) -> NoReturn:
    "The runner believes an exit code only if this line comes with it."
    print(f"verdict {1 if bad else 0}: {line}")
    sys.exit(1 if bad else 0)


def exit_2_on_error() -> None:
    "An exception is then a failure of the set-up."

    def failed(kind: type[BaseException], error: BaseException, trace: types.TracebackType | None) -> None:
        sys.__excepthook__(kind, error, trace)
        sys.exit(2)

    sys.excepthook = failed
