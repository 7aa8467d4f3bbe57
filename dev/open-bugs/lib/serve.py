"""Drives `cairn serve` as a panel does. The account `acme` has the home HOME."""

import http.client
import json
import os
import socket
import subprocess
import urllib.parse
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from lib.case import Started, W, wait_for
from lib.nodes import PORTS, argv, must

# A customer, and the web server. Neither needs a name.
UID, WEB = 61001, 61033
HOMES = f"{W}/home"
HOME = f"{HOMES}/acme"
Task = dict[str, Any]
os.chmod(W, 0o755)


def make_home(home: str = HOME, uid: int = UID) -> None:
    os.makedirs(home, exist_ok=True)
    os.chown(home, uid, uid)


def as_user(script: str, uid: int = UID, cwd: str = HOME, groups: Sequence[int] = ()) -> str:
    return subprocess.run(["bash", "-ec", script], user=uid, group=uid, extra_groups=groups, cwd=cwd, check=True, stdout=subprocess.PIPE, text=True).stdout


def text_of(path: str) -> str | None:
    """For a file in the home."""
    path = os.path.join(HOME, path)
    return open(path).read().strip() if os.path.isfile(path) else None


def is_listening(family: int, address: str | tuple[str, int]) -> bool:
    with socket.socket(family) as probe:
        return probe.connect_ex(address) == 0


@dataclass
class Reply:
    status: int
    data: bytes
    json: Any


class Server:
    """It listens on a local socket, and runs under the command `under`."""

    def __init__(self, who: str = "h", under: Sequence[str] = ()) -> None:
        self.socket, self.state = f"{W}/{who}.sock", f"{W}/state-{who}"
        self.command = [*under, *argv(who, "serve", "--socket", self.socket, "--state-dir", self.state)]
        self.start()

    def start(self) -> None:
        self.process = Started(self.command)
        wait_for("the server", lambda: is_listening(socket.AF_UNIX, self.socket))

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def ask(self, route: str, body: object = None, method: str | None = None, token: str | None = None, **query: object) -> Reply:
        link = http.client.HTTPConnection("localhost")
        link.sock = socket.socket(socket.AF_UNIX)
        link.sock.settimeout(100)
        link.sock.connect(self.socket)
        headers = {"Content-Type": "application/json", **({"Authorization": f"Bearer {token}"} if token else {})}
        text = None if body is None else json.dumps(body)
        link.request(method or ("POST" if text else "GET"), f"/v1/{route}?{urllib.parse.urlencode(query)}", text, headers)
        reply = link.getresponse()
        data = reply.read()
        return Reply(reply.status, data, json.loads(data) if "json" in reply.getheader("Content-Type", "") else None)

    def must(self, route: str, *given: Any, **named: Any) -> Any:
        reply = self.ask(route, *given, **named)
        assert reply.status < 300, (route, reply.status, reply.data)
        return reply.json

    def register(self, name: str = "acme", uid: int = UID, folder: str = HOME, since: str = "2020-01-01T00:00:00Z") -> None:
        self.must(f"accounts/{name}", {"uid": uid, "gid": uid, "folder": folder, "since": since}, "PUT")

    def token(self, account: str | None = "acme", **more: object) -> str:
        return str(self.must("tokens", {"request_id": str(uuid.uuid4()), "person": "ann", "account": account, **more})["token"])

    def wait(self, token: str, begun: Reply) -> Task:
        """The task as it ends. A request that was refused counts as a task in the state `refused`."""
        if begun.status >= 400:
            return {"state": "refused", "can_undo": False, "has_written": False, "problems": [], **begun.json}

        def ended() -> Task | None:
            task: Task = self.must(f"tasks/{begun.json['id']}", token=token)
            return None if task["state"] in ("queued", "preparing", "restoring") else task

        return wait_for("the task's end", ended, 200)

    def begin(self, token: str, snapshot: str, paths: Sequence[str], mode: str, **more: object) -> Reply:
        paths = [os.path.normpath(os.path.join(HOME, path)) for path in paths]
        return self.ask("restores", {"request_id": str(uuid.uuid4()), "snapshot": snapshot, "paths": paths, "mode": mode, **more}, token=token)

    def restore(self, token: str, snapshot: str, paths: Sequence[str], mode: str, **more: object) -> Task:
        return self.wait(token, self.begin(token, snapshot, paths, mode, **more))

    def undo(self, token: str, task: Task) -> Task:
        return self.wait(token, self.ask(f"tasks/{task['id']}/undo", {"request_id": str(uuid.uuid4())}, token=token))


def serve(under: Sequence[str] = ()) -> tuple[Server, str]:
    """A server with the account `acme`, and a token for all of its home."""
    server = Server(under=under)
    server.register()
    return server, server.token()


def serve_on_port() -> tuple[Started, int, str]:
    """Returns the process, its port on loopback and an operator's token."""
    port, token = next(PORTS), must("h", "serve", "--state-dir", f"{W}/state", "token", "ann").out.strip()
    server = Started(argv("h", "serve", "--state-dir", f"{W}/state", "--listen", f"127.0.0.1:{port}"))
    wait_for("the server", lambda: is_listening(socket.AF_INET, ("127.0.0.1", port)))
    return server, port, token


def told(task: Task) -> str:
    return f"`{task['state']}`" + "".join(f" {str(task[key]).replace(W, '')[:300]}" for key in ("problems", "error") if task.get(key))
