"""A stand-in for S3 on loopback, in memory. Uploads and downloads share one rate, as they would one slow device."""
import hashlib
import http.server
import re
import threading
import time
import urllib.parse

PIECE_BYTES = 16384
CREDENTIALS = {
    "AWS_ACCESS_KEY_ID": "audit",
    "AWS_SECRET_ACCESS_KEY": "audit",
    "AWS_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}


class SlowStore(http.server.ThreadingHTTPServer):
    def __init__(self, port, bytes_per_second):
        super().__init__(("127.0.0.1", port), Handler)
        self.bytes_per_second, self.objects, self.lock, self.free_at = bytes_per_second, {}, threading.Lock(), 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def pass_bytes(self, count):
        """Waits for as long as they take, in small pieces, so that concurrent calls share the rate."""
        for at in range(0, count, PIECE_BYTES):
            with self.lock:
                done_at = self.free_at = (
                    max(self.free_at, time.monotonic() - 0.01) + min(PIECE_BYTES, count - at) / self.bytes_per_second
                )
            time.sleep(max(0, done_at - time.monotonic()))

    def handle_error(self, request, client_address):
        if self.objects is not None:  # Otherwise the nodes are being killed.
            super().handle_error(request, client_address)

    def __exit__(self, *_):
        self.objects = None
        self.shutdown()
        self.server_close()


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def key(self):
        return urllib.parse.unquote(urllib.parse.urlsplit(self.path).path).lstrip("/").partition("/")[2]

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if "x-amz-decoded-content-length" in self.headers:
            body = without_chunk_headers(body)
        self.server.pass_bytes(len(body))
        self.server.objects[self.key()] = body
        self.answer(200, headers={"ETag": f'"{hashlib.md5(body).hexdigest()}"'})

    def do_GET(self):
        if not self.key():
            return self.answer(200, self.listing().encode())
        body = self.server.objects.get(self.key())
        if body is None:
            return self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        span = re.fullmatch(r"bytes=(\d+)-(\d*)", self.headers.get("Range", ""))
        if not span:
            return self.answer(200, body)
        first, last = int(span[1]), min(int(span[2] or len(body)), len(body) - 1)
        return self.answer(206, body[first : last + 1], {"Content-Range": f"bytes {first}-{last}/{len(body)}"})

    do_HEAD = do_GET

    def do_DELETE(self):
        self.server.objects.pop(self.key(), None)
        self.answer(204)

    def listing(self):
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        prefix, delimiter, entries = query.get("prefix", ""), query.get("delimiter"), {}
        for key, body in sorted(self.server.objects.copy().items()):
            if key.startswith(prefix) and key > query.get("start-after", ""):
                if delimiter and delimiter in key[len(prefix) :]:
                    folder = key[: key.index(delimiter, len(prefix)) + 1]
                    entries[folder] = f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>"
                else:
                    entries[key] = f"<Contents><Key>{key}</Key><Size>{len(body)}</Size></Contents>"
        return f"<ListBucketResult><IsTruncated>false</IsTruncated>{''.join(entries.values())}</ListBucketResult>"

    def answer(self, status, body=b"", headers=None):
        sent = b"" if self.command == "HEAD" else body
        self.server.pass_bytes(len(sent))
        self.send_response(status)
        for name, value in {"Content-Length": len(body), **(headers or {})}.items():
            self.send_header(name, str(value))
        self.end_headers()
        self.wfile.write(sent)

    def log_message(self, *_):
        pass


def without_chunk_headers(body):
    """Decodes the `aws-chunked` encoding."""
    chunks, at = [], 0
    while True:
        start = body.index(b"\r\n", at) + 2
        size = int(body[at:start].split(b";")[0], 16)
        if size == 0:
            return b"".join(chunks)
        chunks.append(body[start : start + size])
        at = start + size + 2
