"""Reads the manual."""

from pathlib import Path

from lib.case import SOURCE


def says(page: str, words: str) -> bool:
    return words in " ".join(Path(f"{SOURCE}/docs/{page}").read_text().split())
