"""Ways to split a cluster, and to put its nodes back in time."""

import signal
from collections.abc import Callable, Iterable

from lib.case import W, freeze, put, sh, wait_for
from lib.nodes import NODE, down, healthy, list_disks, must, run, status, up, wait_until_listening


def only(side: Iterable[str]) -> None:
    """Leaves just these nodes running. Each side has clients of its own, so the caches go."""
    for name in NODE:
        down(name)
    sh("rm -rf cache-*")
    for name in side:
        up(name)
        wait_until_listening(name)


def recover(*options: str) -> None:
    recovery = run("admin", "recover", "--yes", *options)
    assert recovery.code in (0, 3), recovery.err


def give_disk(name: str, folder: str) -> None:
    """Has a node keep its shards apart from its data/."""
    put(f"{folder}/cairn-disk", b"")
    down(name)
    list_disks(name, [f"{W}/{folder}"])
    up(name)
    wait_until_listening(name)
    assert healthy()


def take_image(name: str) -> None:
    freeze(NODE[name].pid)
    sh(f"cp -a {name} {name}.image")
    NODE[name].send_signal(signal.SIGCONT)


def go_back(name: str) -> None:
    sh(f"rm -r {name} && mv {name}.image {name}")


def lose_ledger(name: str) -> None:
    """Restarts a node without its data/. Its shards must lie on a disk of their own."""
    down(name)
    sh(f"rm -r {name}/data")
    up(name)
    wait_until_listening(name)


def wait_until_down(*names: str) -> None:
    """Waits until a leader answers, and `status` shows those nodes as down."""
    wait_for("a leader", lambda: {node["name"] for node in status().get("nodes", []) if node["state"] == "down"} >= set(names))


def list_snapshots() -> str:
    """Waits until the cluster gives its list, with a doubt or without."""
    return wait_for("a listing", lambda: (listing := run("admin", "snapshots")).code in (0, 3) and listing.out or None)


def drop_a_backup(make: Callable[[], str], old: Iterable[str] = ("n2", "n3")) -> str:
    """Of five voters, n0 and n1 miss the backup that `make` confirms. The `old` ones then return with disks from before it, while n4 is away."""
    for name in old:
        take_image(name)
        assert healthy()
    down("n0")
    down("n1")
    wait_until_down("n0", "n1")
    snapshot = make()
    only([])
    for name in old:
        go_back(name)
    only(["n0", "n1", "n2", "n3"])
    wait_until_down("n4")
    assert (snapshot in list_snapshots()) == (not old)
    return snapshot


def split() -> list[str]:
    """Of seven nodes, three recover the ledger without four of the voters, and end the hold that follows. Returns those four, which still have the old one."""
    assert healthy()
    gone = [node["name"] for node in status()["nodes"] if node["role"] in ("leader", "voter")][:4]
    only([name for name in NODE if name not in gone])
    recover("--gone", ",".join(gone))
    if "lost-ledger" in must("admin", "hold", "list").out:
        must("admin", "hold", "release", "lost-ledger")
    if status()["recovering"]:
        recover("--gone", ",".join(gone))
    return gone
