"""`cairn serve` on a socket in the scratch folder, called as root."""

import http.client
import itertools
import json
import os
import socket
import urllib.parse
from typing import Any

from lib.case import Started, W, wait_for
from lib.nodes import argv

REQUESTS = itertools.count()


def serve(*options: str) -> Started:
    os.chmod(W, 0o755)
    server = Started(argv("h", "serve", "--socket", f"{W}/api", "--state-dir", f"{W}/serve", *options))
    wait_for("the server", lambda: socket.socket(socket.AF_UNIX).connect_ex(f"{W}/api") == 0)
    return server


def api(method: str, path: str, body: object = None, **headers: str) -> tuple[int, Any]:
    line = http.client.HTTPConnection("localhost")
    line.sock = socket.socket(socket.AF_UNIX)
    line.sock.connect(f"{W}/api")
    headers["Content-Type"] = "application/json"
    line.request(method, os.path.join("/v1", path), None if body is None else json.dumps(body), headers)
    reply = line.getresponse()
    data = reply.read()
    line.close()
    return reply.status, json.loads(data) if "json" in reply.getheader("Content-Type", "") else data


def register(home: str, account: str = "ann", uid: int = 2001) -> None:
    status, said = api("PUT", f"accounts/{account}", {"uid": uid, "gid": uid, "folder": home, "since": "2020-01-01T00:00:00Z"})
    assert status == 200, said


def ask_for_token(account: str = "ann") -> tuple[int, Any]:
    return api("POST", "tokens", {"request_id": str(next(REQUESTS)), "person": account, "account": account})


def new_token() -> str:
    status, said = ask_for_token()
    assert status == 201, said
    return str(said["token"])


def get(route: str, token: str, **query: str) -> tuple[int, Any]:
    """Asks as a customer. A route that begins with a slash is a page."""
    return api("GET", f"{route}?{urllib.parse.urlencode(query)}", Authorization=f"Bearer {token}", Cookie=f"cairn_token={token}")


def begin(path: str, account: str = "ann", **body: object) -> str:
    status, said = api("POST", f"{path}?account={account}", {"request_id": str(next(REQUESTS)), **body})
    assert status == 202, said
    return str(said["id"])


def end(task: str, account: str = "ann") -> Any:
    return wait_for(
        "the task", lambda: (said := api("GET", f"tasks/{task}?account={account}")[1])["state"] not in ("queued", "preparing", "restoring") and said
    )
