"""Finds shards on the nodes' disks."""

import glob
import re
import struct
import types
from collections.abc import Iterator

PACK, PACK_OF_TREES = 0, 3


def shards(pattern: str = "n*/data/store") -> Iterator[types.SimpleNamespace]:
    "The shards in the nodes' volumes; see docs/reference/formats/shards.md."

    for volume in sorted(glob.glob(f"{pattern}/volumes/*.volume")):
        stored = open(volume, "rb").read()
        for found in re.finditer(re.escape(struct.pack("<Q", int(volume[-23:-7], 16))) + b"CRNH", stored):
            id, group, size, kind, k, m, slot = struct.unpack_from("<QIIBBBB", stored, found.start() + 21)
            yield types.SimpleNamespace(
                node=volume.split("/")[0], volume=volume, body=found.start() + 45, id=id, group=group, size=size, kind=kind, k=k, slot=slot
            )


def rot(pattern: str = "n*/data/store") -> None:
    """Damages every pack's shards there."""
    packs = [shard for shard in shards(pattern) if shard.kind in (PACK, PACK_OF_TREES)]
    assert packs
    for shard in packs:
        with open(shard.volume, "r+b") as volume:
            volume.seek(shard.body + shard.size // 2)
            volume.write(b"rot in a shard")
