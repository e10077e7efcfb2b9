"""Additions to opslib: small disks (tmpfs, in a mount namespace of the script's own), a load, and an S3 server on loopback."""
from opslib import *
import http.server, socket, urllib.parse
from xml.sax.saxutils import escape

os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_REGION="us-east-1", AWS_EC2_METADATA_DISABLED="true")


def own_mounts():
    if not os.environ.get("IN_OWN_MOUNTS"):
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], dict(os.environ, IN_OWN_MOUNTS="1"))


class Hosts(Cluster):
    """Every node has its own /tmp for the JVM, and may have a small disk."""

    def __init__(self, *args, s3=None, **how):
        self.mounts = []
        if s3:
            how["settings"] = dict(how.get("settings") or {}, cold_store="s3://archive/orders", cold_endpoint=s3.endpoint)
        super().__init__(*args, **how)
        os.mkdir(self.dir + "/tmp")
        os.environ["JAVA_TOOL_OPTIONS"] = "-Djava.io.tmpdir=" + self.dir + "/tmp"

    def disks(self, kib):
        for n in range(self.size):
            os.mkdir(self.data(n))
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=%dk" % kib, "disk", self.data(n)], check=True)
            self.mounts.append(self.data(n))
        return self

    def free(self, n):
        stat = os.statvfs(self.data(n))
        return stat.f_bavail * stat.f_frsize

    def tail(self, n, count=5):
        return "\n".join("    " + line[:300] for line in self.log(n).splitlines()[-count:])

    def close(self):
        for path in self.mounts:
            subprocess.run(["umount", "-l", path])
        super().close()


class Load:
    """One `pub`, at no more than that many messages a second. Each starts with its own number."""

    def __init__(self, c, client, rate, size, *args):
        self.client, self.rate, self.size, self.running, self.gap = client, rate, size, True, 0
        self.pub = c.client("pub", "--client", client, *args)
        self.lines = self.pub.lines
        threading.Thread(target=self.write, daemon=True).start()

    def write(self):
        self.sent = 0
        while self.running:
            began, count = time.time(), max(1, int(self.rate * 0.01))
            self.pub.send([("%d-" % (self.sent + i + 1)).ljust(self.size, "x") for i in range(count)])
            self.sent += count
            time.sleep(max(0, count / self.rate - (time.time() - began)))
        try:
            self.pub.process.stdin.close()
        except OSError:
            pass

    def failed(self):
        return [line for line in list(self.lines) if line["outcome"] != "sequenced"]

    def stop(self):
        self.running = False
        until(self.pub.ended, 15) or self.pub.stop()


class S3:
    """One bucket in memory. `delay` is added to each call; `hook(handler, method, key)` may answer in its place."""

    def __init__(self, port):
        self.objects, self.delay, self.hook, self.calls = {}, 0, None, 0
        self.endpoint = "http://127.0.0.1:%d" % port
        store = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def log_message(self, *_):
                pass

            def reply(self, code, body=b"", headers=()):
                self.send_response(code)
                for header in (("Content-Length", len(body)), *headers):
                    self.send_header(*header)
                self.end_headers()
                if self.cut:  # the connection breaks in the middle of the body
                    self.wfile.write(body[:len(body) // 2])
                    self.close_connection = True
                else:
                    self.wfile.write(body)

            def error(self, code, name):
                self.reply(code, ("<Error><Code>%s</Code><Message>%s</Message></Error>" % (name, name)).encode())

            def serve(self):
                url = urllib.parse.urlparse(self.path)
                key, query = urllib.parse.unquote(url.path)[len("/archive/"):], dict(urllib.parse.parse_qsl(url.query))
                length = int(self.headers.get("Content-Length", 0))
                body, self.cut = self.rfile.read(length), False
                store.calls += 1
                time.sleep(store.delay)
                if len(body) < length or (store.hook and store.hook(self, self.command, key)):
                    return
                if self.command == "PUT":
                    store.objects[key] = body
                    self.reply(200)
                elif self.command == "DELETE":
                    store.objects.pop(key, None)
                    self.reply(204)
                elif not key:
                    names = sorted(name for name in list(store.objects) if name.startswith(query.get("prefix", "")) and name > query.get("continuation-token", ""))
                    page = names[:min(1000, int(query.get("max-keys", 1000)))]
                    more = len(names) > len(page)
                    self.reply(200, ("<ListBucketResult><IsTruncated>%s</IsTruncated>%s%s</ListBucketResult>" % (
                        str(more).lower(), "<NextContinuationToken>%s</NextContinuationToken>" % page[-1] if more else "",
                        "".join("<Contents><Key>%s</Key></Contents>" % escape(name) for name in page))).encode())
                elif (data := store.objects.get(key)) is None:
                    self.error(404, "NoSuchKey")
                else:
                    first, last = map(int, self.headers["Range"][6:].split("-"))
                    part = data[first:last + 1]
                    if first >= len(data):
                        self.error(416, "InvalidRange")
                    else:
                        self.reply(206, part, [("Content-Range", "bytes %d-%d/%d" % (first, first + len(part) - 1, len(data)))])

            do_GET = do_PUT = do_DELETE = serve

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 128

            def handle_error(self, *_):
                pass

        threading.Thread(target=Server(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()

    def indexes(self):
        return sorted(name for name in list(self.objects) if name.endswith(".index"))


def break_in_headers(handler, method):
    """The connection is closed after the first lines of the answer's headers. Use it as a hook's result."""
    handler.wfile.write(b"HTTP/1.1 %s\r\nx-amz-request-id: 4442587FB7" % (b"206 Partial Content" if "Range" in handler.headers else b"200 OK"))
    handler.close_connection = True
    return True


def maintenance_page(handler, method):
    handler.reply(200, b"<html><body>Down for maintenance</body></html>", [("Content-Type", "text/html")])
    return True
