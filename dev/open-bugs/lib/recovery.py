"""Ways to split a cluster, and to put its nodes back in time."""

import signal
import time
from collections.abc import Iterable

from lib.case import W, put, sh
from lib.nodes import NODE, down, healthy, list_disks, run, up, wait_until_listening


def only(side: Iterable[str]) -> None:
    """Leaves just these nodes running. Each side has clients of its own, so the caches go."""
    for name in NODE:
        down(name)
    sh("rm -rf cache-*")
    for name in side:
        up(name)
        wait_until_listening(name)


def recover(*options: str) -> None:
    recovery = run("admin", "recover", "--yes", *options, limit=120)
    assert recovery.code in (0, 3), recovery.err


def give_disk(name: str, folder: str) -> None:
    """Has a node keep its shards apart from its data/."""
    put(f"{folder}/cairn-disk", b"")
    down(name)
    list_disks(name, [f"{W}/{folder}"])
    up(name)
    time.sleep(0.5)
    assert healthy()


def take_image(name: str) -> None:
    NODE[name].send_signal(signal.SIGSTOP)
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
