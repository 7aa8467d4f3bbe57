"""Drives the built product on a cluster formed as docs/operations.md says. Importing it enters a scratch folder, W."""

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

BIN = os.path.realpath(os.environ.get("CAIRN_BIN", "target/release/cairn"))
W = os.path.realpath(tempfile.mkdtemp(prefix="cairn-"))
PROCS = []
UNDO = []
os.chdir(W)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


@atexit.register
def _clean():
    for p in PROCS:
        if p.poll() is None:
            p.kill()
            p.wait()
    for f in UNDO:
        f()
    os.chdir("/")
    subprocess.run(["rm", "-rf", W])


def argv(who, *a):
    return [BIN, "--config", f"{W}/{who}.toml", "--cache-dir", f"{W}/cache-{who}", *map(str, a)]


def start(cmd, **k):
    o, e = tempfile.TemporaryFile(dir=W), tempfile.TemporaryFile(dir=W)
    p = subprocess.Popen(cmd, stdout=o, stderr=e, **k)
    p.o, p.e, p.t = o, e, time.time()
    PROCS.append(p)
    return p


def finish(p, limit=300):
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


def run(who, *a, limit=300, **k):
    return finish(start(argv(who, *a), **k), limit)


def must(who, *a, **k):
    r = run(who, *a, **k)
    if r.rc:
        print("setup failed:", a[:3], r.rc, r.err[-500:])
        sys.exit(2)
    return r


NODE = {}


def _addr():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return "127.0.0.1:%d" % s.getsockname()[1]


def up(n, pre=()):
    NODE[n] = subprocess.Popen([*pre, BIN, "node", "--dir", f"{W}/{n}"], stderr=open(f"{W}/{n}.log", "a"))
    PROCS.append(NODE[n])


def down(n):
    NODE[n].kill()
    NODE[n].wait()


def setting(n, line):
    t = open(f"{n}/node.toml").read()
    open(f"{n}/node.toml", "w").write(line + "\n" + t)


def add_node(n, domain=None, extra=""):
    token = must("admin", "node", "invite", n, "--address", (a := _addr()), "--domain", domain or n).out.strip()
    subprocess.run([BIN, "node", "join", token, "--dir", n], check=True, capture_output=True)
    setting(n, extra)
    up(n)
    return a


def status():
    return run("admin", "--json", "status").j or {}


def healthy(limit=90):
    end = time.time() + limit
    while time.time() < end:
        if (s := status()).get("healthy") and all(n["state"] != "invited" for n in s["nodes"]):
            return True
        time.sleep(0.3)


def cluster(count=1, domain=lambda i: f"n{i}", extra="", planned=0):
    "Nodes n0.. on loopback, formed as docs/operations.md says, with default settings, and a host h."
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


def host(n):
    must("admin", "host", "add", n, "--out", f"{n}.toml")


def put(path, data):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    f = open(path, "wb")
    f.write(data)
    f.close()


def rss(p, key="VmRSS"):
    return next(int(line.split()[1]) >> 10 for line in open(f"/proc/{p.pid}/status") if line.startswith(key))


def verdict(bad, line):
    print(line)
    sys.exit(1 if bad else 0)


def exit_2_on_error():
    "An exception is then a failure of the set-up."

    def failed(kind, error, trace):
        sys.__excepthook__(kind, error, trace)
        sys.exit(2)

    sys.excepthook = failed
