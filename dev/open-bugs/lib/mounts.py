"""File systems and block devices, which go when the script's namespaces do."""

import os

from lib.case import W, call


def mount(point: str, *words: str) -> str:
    call("mount", "--mkdir", *words, point)
    return point


def tmpfs(point: str, size: str = "64m") -> str:
    return mount(point, "-t", "tmpfs", "-o", f"size={size},nr_inodes=0,mode=755", "tmpfs")


def new_volume(point: str, mib: int = 320, kind: str = "ext4", options: str = "loop") -> str:
    """Mounts a new file system, and returns its image."""
    image = f"{W}/{os.path.basename(point)}.img"
    call("truncate", "-s", f"{mib}M", image)
    call(f"mkfs.{kind}", "-q", image)
    mount(point, "-o", options, image)
    return image


def loop_device(image: str) -> str:
    device = call("losetup", "--find", "--show", image)
    # A device that is detached while it is open goes at its last close.
    os.open(device, os.O_RDONLY)
    call("losetup", "--detach", device)
    return device


def fuse(folder: str, point: str) -> None:
    """Shows the folder as a share does."""
    os.makedirs(point, exist_ok=True)
    call("bindfs", "-o", "attr_timeout=0", folder, point)
