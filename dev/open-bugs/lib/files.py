"""Looks at what backups read and restores write."""

import ctypes
import os
import shutil
from typing import BinaryIO

from lib.case import Ended, Started, W, finish
from lib.nodes import argv, must


def contents(snapshot: str) -> dict[str, bytes]:
    """The snapshot's files, by their paths below the scratch folder."""
    shutil.rmtree("out", ignore_errors=True)
    must("h", "restore", snapshot, "out")
    paths = (f"{folder}/{name}" for folder, _, names in os.walk(f"out{W}") for name in names)
    return {os.path.relpath(path, f"out{W}"): open(path, "rb").read() for path in paths}


def open_by_handle(top: str, path: str) -> BinaryIO:
    """For a file on the XFS at `top`. Writes to it move no timestamp."""
    xfs, handle, size = ctypes.CDLL("libhandle.so.1"), ctypes.c_void_p(), ctypes.c_size_t()
    assert xfs.path_to_fshandle(top.encode(), ctypes.byref(handle), ctypes.byref(size)) == 0
    assert xfs.path_to_handle(path.encode(), ctypes.byref(handle), ctypes.byref(size)) == 0
    return open(xfs.open_by_handle(handle, size, os.O_RDWR), "r+b")


def drafts(top: str) -> list[str]:
    return [f"{folder}/{name}" for folder, _, names in os.walk(top) for name in names if name.startswith(".cairn-draft-")]


def touch(path: str) -> None:
    os.close(os.open(path, os.O_CREAT | os.O_WRONLY, 0o644))


def measured(*words: object) -> tuple[Ended, int]:
    """Runs the host's command on two cores. Also returns its peak of memory in MiB, without that of this process."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    done = finish(Started(["/usr/bin/time", "-o", f"{W}/peak", "-f", "%M", "taskset", "-c", cores, *argv("h", *words)]))
    return done, int(open(f"{W}/peak").read().split()[-1]) >> 10
