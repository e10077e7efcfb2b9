"""A SoupBinTCP publisher has an order sequenced, and then sends nothing, as when its host has died.

The stream should say so soon after gateway_timeout, which is 3 s. With --control it is `kestrel pub`, and is paused."""
import signal
import socket
import struct
import subprocess

from cluster import CONTROL, KESTREL, Cluster, Verdict, main, need, until


def packet(body: bytes) -> bytes:
    return struct.pack(">H", len(body)) + body


def scenario() -> Verdict:
    c = Cluster().found()
    (c.dir / "users").mkdir()
    key = c.key("users/gw", "publish", "--client=12")
    password = subprocess.check_output([KESTREL, "key", "password", key], text=True).split()[-1]
    c.start_relay(f"--soup=127.0.0.1:{c.port + 201}")
    watcher = c.client("sub", "--from=start", "--events")
    with socket.socket() as soup:
        if CONTROL:
            publisher = c.client("pub", "--client=12", "--key", key)
            publisher.send(["order"])
        else:
            soup.connect(("127.0.0.1", c.port + 201))
            soup.sendall(packet(f"L{'gw':6}{password:10}{12:10}{1:20}".encode()))
            need(soup.recv(100), "the login was not answered")
            soup.sendall(packet(b"U" + struct.pack(">Q", 1) + b"order"))
        ordered = need(until(watcher.messages, 30, 0.05), "the order was not sequenced")[0]
        if CONTROL:
            publisher.process.send_signal(signal.SIGSTOP)
        gone = until(lambda: [line for line in watcher.lines if line.get("event") in ("closed", "silent")], 40)
    event = need(gone, "no event came in 40 s")[0]
    waited = (event["time"] - ordered["time"]) / 1e9
    return waited > 7, f"{event['event']} came {waited:.1f} s after the publisher's last order"


main(scenario)
