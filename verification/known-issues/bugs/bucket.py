"""One S3 bucket on loopback, in memory, which can be slow to take a segment."""
import hashlib
import os
import re
import threading
import time
import urllib.parse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cluster import PORT_BASE

os.environ.update(
    AWS_ACCESS_KEY_ID="dummy", AWS_SECRET_ACCESS_KEY="dummy", AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true"
)


class Bucket(ThreadingHTTPServer):
    daemon_threads = True
    request_queue_size = 128
    store = "s3://bucket/k"

    def __init__(self, seconds_per_segment: float):
        super().__init__(("127.0.0.1", PORT_BASE + 150), Handler)
        self.endpoint = f"http://127.0.0.1:{PORT_BASE + 150}"
        self.seconds_per_segment = seconds_per_segment
        self.objects: dict[str, bytes] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_: object) -> None:
        """A node that is restarted leaves its requests unfinished."""


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Bucket

    def log_message(self, format: str, *args: object) -> None:
        """Requests are not logged."""

    def key(self) -> str:
        return urllib.parse.unquote(urllib.parse.urlsplit(self.path).path).removeprefix("/bucket/")

    def answer(self, status: int, body: bytes = b"", **headers: str) -> None:
        self.send_response(status)
        for name, value in dict(headers, Content_Length=str(len(body))).items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def refuse(self, status: int, code: str) -> None:
        self.answer(status, f"<Error><Code>{code}</Code></Error>".encode(), Content_Type="application/xml")

    def do_PUT(self) -> None:
        if re.search(r"/0000000/\w+\.\d+\.zst", self.path):
            time.sleep(self.server.seconds_per_segment)
        length = int(self.headers["Content-Length"])
        if len(body := self.rfile.read(length)) == length:
            self.server.objects[self.key()] = body
            self.answer(200, ETag=f'"{hashlib.md5(body).hexdigest()}"')

    def do_DELETE(self) -> None:
        self.server.objects.pop(self.key(), None)
        self.answer(204)

    def do_GET(self) -> None:
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        body = self.server.objects.get(self.key())
        if "list-type" in query:
            self.send_listing(query)
        elif body is None:
            self.refuse(404, "NoSuchKey")
        elif "Range" not in self.headers:
            self.answer(200, body)
        else:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            if part := body[first : last + 1]:
                self.answer(206, part, Content_Range=f"bytes {first}-{first + len(part) - 1}/{len(body)}")
            else:
                self.refuse(416, "InvalidRange")

    do_HEAD = do_GET

    def send_listing(self, query: dict[str, str]) -> None:
        prefix, after = query.get("prefix", ""), query.get("start-after", "")
        names = {key for key in list(self.server.objects) if key.startswith(prefix) and key > after}
        if "delimiter" in query:
            names = {prefix + "".join(name.removeprefix(prefix).partition("/")[:2]) for name in names}
        folder, file = "<CommonPrefixes><Prefix>{}</Prefix></CommonPrefixes>", "<Contents><Key>{}</Key></Contents>"
        rows = "".join((folder if name.endswith("/") else file).format(name) for name in sorted(names))
        listing = f"<ListBucketResult><IsTruncated>false</IsTruncated>{rows}</ListBucketResult>"
        self.answer(200, listing.encode(), Content_Type="application/xml")
