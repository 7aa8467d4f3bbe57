"""A small mock of S3, on loopback."""

import datetime
import http.server
import os
import re
import threading
import time
import urllib.parse
from collections.abc import Callable
from dataclasses import dataclass

from lib.case import Ended

DAY = 86400
Reply = tuple[int, bytes]


@dataclass
class Request:
    way: str
    """The node whose proxy it came through."""
    method: str
    key: str
    query: dict[str, str]
    body: bytes


def refusal(status: int, code: str, text: str = "") -> Reply:
    return status, f"<Error><Code>{code}</Code><Message>{text}</Message></Error>".encode()


class Listener(http.server.ThreadingHTTPServer):
    request_queue_size = 256

    def __init__(self, s3: "S3", way: str) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.s3, self.way, self.url = s3, way, f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        pass


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: Listener

    def log_message(self, format: str, *_: object) -> None:
        pass

    def serve(self) -> None:
        url, length = urllib.parse.urlsplit(self.path), int(self.headers["Content-Length"] or 0)
        key, query, sent = urllib.parse.unquote(url.path[3:]), dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True)), self.rfile.read(length)
        assert len(sent) == length
        request = Request(self.server.way, self.command, key, query, sent)
        status, body = self.server.s3.first(request) or self.server.s3.answer(request)
        headers = {"ETag": '"e"', "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if status == 200 and self.headers["Range"]:
            first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
            headers["Content-Range"] = f"bytes {first}-{min(last, len(body) - 1)}/{len(body)}"
            status, body = 206, body[first : last + 1]
        self.send_response(status)
        for name, value in {**headers, "Content-Length": str(len(body))}.items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_DELETE = serve


class S3:
    """Make it before the nodes, which get its address from the environment. `first` may answer a request in its place."""

    URL = "s3://b/cairn"

    def __init__(self) -> None:
        self.objects: dict[str, bytes] = {}
        self.first: Callable[[Request], Reply | None] = lambda _: None
        for name in [name for name in os.environ if name.startswith("AWS_") or name.upper().endswith("_PROXY")]:
            del os.environ[name]
        os.environ.update(AWS_ACCESS_KEY_ID="testkey", AWS_SECRET_ACCESS_KEY="testsecret", AWS_REGION="us-east-1", AWS_ENDPOINT_URL=Listener(self, "").url)

    def way_for(self, node: str) -> list[str]:
        """The command to run a node under, so that its requests can be told apart."""
        return ["env", f"HTTP_PROXY={Listener(self, node).url}"]

    def answer(self, request: Request) -> Reply:
        if request.method == "PUT":
            return 200 if self.objects.setdefault(request.key, request.body) is request.body else 412, b""
        if request.method == "DELETE":
            self.objects.pop(request.key, None)
            return 204, b""
        if "prefix" in request.query:
            row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            rows = (row.format(key, len(body)) for key, body in sorted(self.objects.copy().items()) if key.startswith(request.query["prefix"]))
            return 200, f"<ListBucketResult>{''.join(rows)}</ListBucketResult>".encode()
        found = self.objects.get(request.key)
        return refusal(404, "NoSuchKey") if found is None else (200, found)


class LockingS3(S3):
    """Its default retention is `days`, and `ends` says when each object's lock ends."""

    def __init__(self, days: int) -> None:
        super().__init__()
        self.days = days
        self.ends: dict[str, float] = {}

    def answer(self, request: Request) -> Reply:
        if "object-lock" in request.query:
            rule = f"<Rule><DefaultRetention><Mode>COMPLIANCE</Mode><Days>{self.days}</Days></DefaultRetention></Rule>"
            return 200, f"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>{rule}</ObjectLockConfiguration>".encode()
        if "retention" not in request.query:
            if request.method == "PUT" and request.key not in self.objects:
                self.ends[request.key] = int(time.time()) + self.days * DAY
            return super().answer(request)
        if request.key not in self.objects:
            return refusal(404, "NoSuchKey")
        if request.method == "GET":
            date = time.strftime("%FT%TZ", time.gmtime(self.ends[request.key]))
            return 200, f"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>{date}</RetainUntilDate></Retention>".encode()
        end = datetime.datetime.fromisoformat(re.findall("<RetainUntilDate>(.*?)<", request.body.decode())[0]).timestamp()
        if end < self.ends[request.key]:
            return refusal(403, "AccessDenied")
        self.ends[request.key] = end
        return 200, b""

    def judge(self, push: Ended) -> tuple[list[str], str]:
        """The packs whose locks end over a day before the date that a push has named, and that in words."""
        claimed, packs = datetime.datetime.fromisoformat(push.json["locked_until"]).timestamp(), [key for key in self.objects if "/packs/" in key]
        short = [key for key in packs if self.ends[key] < claimed - DAY]
        return short, f"says that all is locked for {(claimed - time.time()) / DAY:.0f} days; {len(short)} of {len(packs)} packs are locked for one day"
