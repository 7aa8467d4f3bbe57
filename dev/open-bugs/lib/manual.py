"""Reads the manual, and runs its scripts as they are written."""

import os
from pathlib import Path

from lib.case import SOURCE, Ended, Started, W, finish
from lib.nodes import BIN


def says(page: str, words: str) -> bool:
    return words in " ".join(Path(f"{SOURCE}/docs/{page}").read_text().split())


def block(page: str, heading: str) -> str:
    """The first script below that heading."""
    return Path(f"{SOURCE}/docs/{page}").read_text().split(heading)[1].split("```sh\n")[1].split("```")[0]


def type_in(script: str) -> Ended:
    """Runs it on the host h."""
    host = {"PATH": f"{os.path.dirname(BIN)}:{os.environ['PATH']}", "CAIRN_CONFIG": f"{W}/h.toml", "CAIRN_CACHE_DIR": f"{W}/cache-h"}
    return finish(Started(["bash", "-c", script], env=os.environ | host))
