"""Drives the built product on a cluster formed as docs/deploy.md says. A client is named by its credential, such as `admin` or the host `h`."""

import hashlib
import itertools
import json
import os
import re
import shutil
import subprocess
import tempfile
import urllib.request
from collections.abc import Callable, Sequence
from typing import Any

from lib.case import PATIENCE, Ended, Started, W, call, finish, put, until, wait_for

BIN = os.environ["CAIRN_BIN"]
NODE: dict[str, subprocess.Popen[bytes]] = {}
PORTS = itertools.count(7441)
# The setting that lets `metric` ask a node.
METRICS = 'metrics = "127.0.0.1:9440"'


def release_0_6() -> str:
    program = os.environ.get("CAIRN_0_6", "")
    assert os.path.isfile(program), "set CAIRN_0_6 to the program of release 0.6.0"
    return program


def argv(who: str, *words: object) -> list[str]:
    return [BIN, "--config", f"{W}/{who}.toml", "--cache-dir", f"{W}/cache-{who}", *map(str, words)]


def run(who: str, *words: object, limit: float = 3 * PATIENCE, **options: Any) -> Ended:
    return finish(Started(argv(who, *words), **options), limit)


def must(who: str, *words: object, **options: Any) -> Ended:
    done = run(who, *words, **options)
    assert done.code == 0, (words[:4], done.code, done.err[-500:])
    return done


def in_force(who: str, *words: object) -> Ended:
    """For a change that protects data. With voters down it is made, and exits 3."""
    done = run(who, *words)
    assert done.code == 0 or (done.code == 3 and "in force" in done.err), (words[:4], done.code, done.err[-500:])
    return done


def new_address(ip: str = "127.0.0.1") -> str:
    return f"{ip}:{next(PORTS)}"


def up(name: str, under: Sequence[str] = ()) -> None:
    NODE[name] = subprocess.Popen([*under, BIN, "node", "--dir", f"{W}/{name}"], stderr=open(f"{W}/{name}.log", "a"))


def wait_until_listening(name: str) -> None:
    wait_for(f"the port of {name}", lambda: f"pid={NODE[name].pid}," in call("ss", "-ltnp"))


def down(name: str) -> None:
    NODE[name].kill()
    NODE[name].wait()


def setting(name: str, line: str) -> None:
    put(f"{name}/node.toml", f"{line}\n{open(f'{name}/node.toml').read()}".encode())


def list_disks(name: str, paths: Sequence[str]) -> None:
    """Changes the node's line `disks` in one step."""
    rest = re.sub(r"(?m)^disks = .*\n", "", open(f"{name}/node.toml").read())
    put(f"{name}/node.new", f"disks = {json.dumps(paths)}\n{rest}".encode())
    os.chmod(f"{name}/node.new", 0o600)
    os.rename(f"{name}/node.new", f"{name}/node.toml")


def join(name: str, address: str, *options: str) -> None:
    call(BIN, "node", "join", in_force("admin", "node", "invite", name, "--address", address, *options).out.strip(), "--dir", name)


def add_node(name: str, domain: str | None = None) -> None:
    join(name, new_address(), "--domain", domain or name)
    up(name)


def point_at(who: str, addresses: Sequence[str]) -> None:
    put(f"{who}.toml", re.sub(r"nodes = \[[^\]]*\]", f"nodes = {json.dumps(addresses)}", open(f"{who}.toml").read()).encode())


def status() -> dict[str, Any]:
    return run("admin", "--json", "status").json or {}


def metric(pattern: str) -> float:
    """The sum of the samples whose lines begin with the pattern."""
    page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open("http://127.0.0.1:9440/metrics").read().decode()
    return sum(float(line.split()[-1]) for line in page.splitlines() if re.match(pattern, line))


def healthy() -> bool:
    return bool(until(lambda: (said := status()).get("healthy") and all(node["state"] != "invited" for node in said["nodes"]), pause=0.3))


def cluster(
    count: int = 1,
    *options: str,
    planned: int = 0,
    ip: str = "127.0.0.1",
    domain: Callable[[int], str] = lambda number: f"n{number}",
    settings: Callable[[str], str] = lambda name: "",
    under: Callable[[str], Sequence[str]] = lambda name: (),
) -> None:
    """Starts the nodes n0, n1 and so on, and enrols the host h. The `options` go to `cairn init`. `under` gives the command that runs a node."""
    addresses = [new_address(ip) for _ in range(count)]
    call(BIN, "init", "n0", "--address", addresses[0], "--domain", domain(0), "--nodes", planned or count, "--dir", "n0", "--out", "admin.toml", *options)
    for number, address in enumerate(addresses):
        name = f"n{number}"
        if number:
            join(name, address, "--domain", domain(number))
        setting(name, settings(name))
        up(name, under(name))
    point_at("admin", addresses)
    assert healthy(), "the cluster didn't become healthy"
    enrol("h")


def enrol(name: str) -> None:
    must("admin", "host", "add", name, "--out", f"{name}.toml")


def back_up(*words: object, who: str = "h") -> str:
    return str(must(who, "--json", "backup", *words).json["snapshot"])


def back_up_text(who: str, text: str) -> str:
    put("src/f", text.encode() * 100)
    return back_up("src", who=who)


def dump(path: str, snapshot: str = "latest") -> bytes:
    return subprocess.run(argv("h", "dump", snapshot, path), capture_output=True, check=True).stdout


def manifest(root: str) -> dict[str, bytes]:
    paths = (f"{folder}/{name}" for folder, _, names in os.walk(root) for name in names)
    return {os.path.relpath(path, root): hashlib.sha256(open(path, "rb").read()).digest() for path in paths}


def restore_afresh(snapshot: str, source: str, *options: str) -> tuple[Ended, dict[str, bytes]]:
    """Restores without a cache. Also returns the manifest of what came back of `source`."""
    out = tempfile.mkdtemp()
    done = finish(Started([BIN, "--config", "h.toml", "--cache-dir", f"{out}/cache", "restore", *options, snapshot, f"{out}/to"]))
    files = manifest(f"{out}/to{source}")
    shutil.rmtree(out)
    return done, files


def in_place(*options: str) -> list[str]:
    """The host's command that restores its newest snapshot to where it came from."""
    return argv("h", "restore", "latest", W, "--strip-prefix", W, *options)
