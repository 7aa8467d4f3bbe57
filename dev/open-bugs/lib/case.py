"""What every script needs: its scratch folder, processes, waiting and the verdict."""

import glob
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, TypeVar

W = os.getcwd()
SOURCE = os.path.realpath(f"{__file__}/../../../..")
CONTROL = os.environ.get("CONTROL") == "1"
MIB = 1 << 20
# In seconds. It only ends a script that hangs, so no load may come near it.
PATIENCE = 200
T = TypeVar("T")

# Nothing is cleaned up here. The runner's namespaces see to that.
assert os.environ.get("TMPDIR") == W, "start this with dev/open-bugs/run"
os.umask(0o022)


def verdict(shows: object, line: str) -> NoReturn:
    print(f"verdict {int(bool(shows))}: {' '.join(line.split())}", flush=True)
    sys.exit(bool(shows))


class Started(subprocess.Popen[bytes]):
    """A process whose output goes to files."""

    def __init__(self, words: Sequence[object], **options: Any) -> None:
        self.out_file, self.err_file, self.began = tempfile.TemporaryFile(), tempfile.TemporaryFile(), time.time()
        super().__init__(list(map(str, words)), stdout=self.out_file, stderr=self.err_file, **options)

    def output(self) -> str:
        return os.pread(self.out_file.fileno(), os.fstat(self.out_file.fileno()).st_size, 0).decode(errors="replace")

    def log(self) -> str:
        return os.pread(self.err_file.fileno(), os.fstat(self.err_file.fileno()).st_size, 0).decode(errors="replace").strip()


@dataclass
class Ended:
    code: int
    out: str
    err: str
    seconds: float
    cpu_seconds: float

    @property
    def json(self) -> Any:
        try:
            return json.loads(self.out)
        except ValueError:
            return None


def finish(process: Started, limit: float = 3 * PATIENCE) -> Ended:
    """Kills the process once it has run for `limit` seconds."""
    while not (waited := os.wait4(process.pid, os.WNOHANG))[0]:
        if time.time() - process.began > limit:
            os.kill(process.pid, 9)
        time.sleep(0.003)
    _, state, usage = waited
    process.returncode = os.waitstatus_to_exitcode(state)
    return Ended(process.returncode, process.output(), process.log(), round(time.time() - process.began, 2), round(usage.ru_utime + usage.ru_stime, 2))


def attempt(line: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(line, shell=True, capture_output=True, text=True)


def call(*words: object) -> str:
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    assert done.returncode == 0, (words, done.stderr[-600:])
    return done.stdout.strip()


def sh(line: str) -> str:
    return call("sh", "-c", line)


def until(look: Callable[[], T], limit: float = PATIENCE, pause: float = 0.002) -> T:
    """The first true answer, or the last one within the limit."""
    end = time.time() + limit
    while not (found := look()) and time.time() < end:
        time.sleep(pause)
    return found


def grace(seconds: float, is_expected: bool) -> float:
    """How long to wait for an event whose absence is a verdict. One that is expected must not be missed for being late."""
    return PATIENCE if is_expected else seconds


def wait_for(what: str, look: Callable[[], T | None]) -> T:
    found = until(look, pause=0.02)
    assert found, f"waited in vain for {what}"
    return found


def of_threads(pid: int, name: str) -> list[str]:
    """That file of /proc for each of the process's threads."""
    texts = []
    for path in glob.glob(f"/proc/{pid}/task/*/{name}"):
        with suppress(FileNotFoundError, ProcessLookupError):
            texts.append(Path(path).read_text())
    return texts


def children(pid: int) -> list[int]:
    return [int(child) for text in of_threads(pid, "children") for child in text.split()]


def freeze(pid: int) -> None:
    """Stops a process and all below it. A signal takes effect only when each thread gets a core, so this waits for that."""
    os.kill(pid, signal.SIGSTOP)
    wait_for("a process to stop", lambda: all(stat.rpartition(") ")[2][0] in "TZ" for stat in of_threads(pid, "stat")))
    for child in children(pid):
        freeze(child)


def put(path: str, data: bytes | bytearray) -> None:
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "wb") as file:
        file.write(data)


def brief(text: str, length: int = 220) -> str:
    return " ".join(text.split())[-length:]
