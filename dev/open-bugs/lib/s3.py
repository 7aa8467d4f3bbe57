"""A small mock of S3, on loopback."""

import http.server
import os
import re
import socket
import threading
import urllib.parse


KEYS = {"AWS_ACCESS_KEY_ID": "testkey", "AWS_SECRET_ACCESS_KEY": "testsecret", "AWS_REGION": "us-east-1"}
OBJECTS, ROTTEN = {}, set()  # By path.


class Front(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    fault = staticmethod(lambda request: False)  # True if it has answered.

    def log_message(self, *_):
        pass

    def reply(self, status, body=b"", headers=(), cut=False):
        self.send_response_only(status)
        for name, value in ({"content-length": len(body), "etag": '"1"', "last-modified": self.date_time_string(0)} | dict(headers)).items():
            self.send_header(name, value)
        self.end_headers()
        self.close_connection = cut
        if self.command != "HEAD" and not cut:
            self.wfile.write(body)

    def serve(self):
        body, url = self.rfile.read(int(self.headers.get("Content-Length", 0))), urllib.parse.urlsplit(self.path)
        if Front.fault(self):
            return None
        path, was_there = url.path, url.path in OBJECTS
        if self.command == "PUT":
            OBJECTS.setdefault(path, body)
        if "list-type" in url.query:
            prefix, keys = urllib.parse.parse_qs(url.query)["prefix"][0], {k.split("/", 2)[2]: len(v) for k, v in sorted(OBJECTS.items())}
            row = "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>"
            return self.reply(200, f"<ListBucketResult>{''.join(row.format(*k) for k in keys.items() if k[0].startswith(prefix))}</ListBucketResult>".encode())
        if self.command == "PUT":
            return self.reply(412 if was_there else 200)
        if self.command == "DELETE":
            OBJECTS.pop(path, None)
            return self.reply(204)
        if not was_there:
            return self.reply(404)
        data = OBJECTS[path]
        if self.command == "HEAD":
            return self.reply(200, data)
        first, last = map(int, re.findall(r"\d+", self.headers["Range"]))
        part = data[first : last + 1]
        return self.reply(206, part, {"content-range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}, cut=path in ROTTEN)

    do_GET = do_PUT = do_HEAD = do_DELETE = serve


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 512

    def handle_error(self, *_):
        pass


def port():
    """One on which nothing listens."""
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def serve():
    """Sets the AWS_ variables. The bucket is `offsite`."""
    server = Server(("127.0.0.1", 0), Front)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    os.environ.update(KEYS, AWS_ENDPOINT_URL_S3=f"http://127.0.0.1:{server.server_port}", NO_PROXY="127.0.0.1")


def rot(path):
    """Answers for this object as SeaweedFS does once a bit of it has flipped on its disk."""
    ROTTEN.add(path)
