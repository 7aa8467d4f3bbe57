"""Erasures, mirrors and fills."""

import glob
import os

from lib.case import Ended, W, wait_for
from lib.nodes import NODE, down, must, new_address, point_at, run, up, wait_until_listening

MIRROR = f"file://{W}/mirror"


def start_from_mirror(name: str, mirror: str = MIRROR) -> str:
    """Starts a cluster of one node that waits to be filled, and returns its address. Its admin is `new`.

    It is a rehearsal if the original still runs.
    """
    address = new_address()
    must("admin", "init", name, "--address", address, "--nodes", 1, "--dir", name, "--out", "new.toml", "--mirror", mirror, "--original-is-lost")
    up(name)
    wait_until_listening(name)
    return address


def filled_cluster() -> Ended:
    start_from_mirror("m0")
    return run("new", "mirror", "fill", MIRROR)


def successor(name: str, *hosts: str, mirror: str = MIRROR) -> None:
    """Ends all nodes, and starts a cluster that waits to be filled. The admin's credential and those of the hosts then lead to it."""
    for node in NODE:
        down(node)
    address = start_from_mirror(name, mirror)
    os.replace("new.toml", "admin.toml")
    for who in hosts:
        point_at(who, [address])


def chunks() -> set[str]:
    return set(must("admin", "index", "dump").out.split())


def erase(*paths: str, option: str = "--yes") -> Ended:
    return run("admin", "erase", "--host", "h", *(word for path in paths for word in ("--path", path)), option)


def lose_a_pack() -> None:
    """Rots some blocks in the first half of what n0 stores, and waits until a snapshot is known as damaged."""
    down("n0")
    largest = max(glob.glob("n0/data/store/volumes/*"), key=lambda name: os.stat(name).st_blocks)
    with open(largest, "r+b") as volume:
        volume.seek(os.stat(largest).st_blocks * 512 // 3)
        volume.write(os.urandom(40_000))
    up("n0")
    assert run("admin", "check", "--read-data").code != 0
    wait_for("the damage", lambda: "DAMAGED" in must("admin", "snapshots").out.upper())
