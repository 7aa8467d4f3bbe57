"""A customer's site whose snapshot has lost a folder's listing."""

import os

from lib.case import W, put, sh
from lib.nodes import back_up, cluster, down, run, up
from lib.recovery import list_snapshots
from lib.shards import PACK_OF_TREES, shards

HOME = f"{W}/homes/ann"


def save_site(loses_gallery: bool) -> str:
    """Starts a cluster, and returns a snapshot of the home. The listing of www/gallery lies in a pack of an earlier backup."""
    cluster()
    for _ in range(2000):
        put(f"{HOME}/www/gallery/{os.urandom(24).hex()}", b"")
    sh(f"chown -R 2001:2001 {HOME}")
    back_up(f"{HOME}/www/gallery")
    listing = max((shard for shard in shards() if shard.kind == PACK_OF_TREES), key=lambda shard: shard.size)
    put(f"{HOME}/www/index.html", b"page")
    sh(f"chown 2001:2001 {HOME}/www/index.html")
    snapshot = back_up("homes")
    if loses_gallery:
        down("n0")
        with open(listing.volume, "r+b") as volume:
            volume.seek(listing.body)
            volume.write(bytes(listing.size))
        up("n0")
        list_snapshots()
        restore = run("admin", "restore", snapshot, "out")
        assert restore.code == 1 and os.path.exists(f"out{HOME}/www/index.html"), restore.err
    return snapshot
