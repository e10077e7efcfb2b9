"""A socket that holds no key listens where a relay sends a MoldUDP64 line. With --control the line goes elsewhere."""
import socket

from cluster import CONTROL, Cluster, Verdict, main, until


def scenario() -> Verdict:
    c = Cluster().found()
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(("127.0.0.1", c.port + 210))
        listener.settimeout(5)
        line, requests = f"127.0.0.1:{c.port + (212 if CONTROL else 210)}", f"127.0.0.1:{c.port + 211}"
        c.start_relay("--mold", line, "--mold-client=12", "--mold-requests", requests, "--mold-allow=127.0.0.1")

        def hears() -> bool:
            c.fill(12, 1, tag="secret")
            try:
                return any(b"secret" in listener.recv(2048) for _ in range(10))
            except TimeoutError:
                return False

        is_heard = until(hears, 15)
    return is_heard, f"a listener with no key {'read a message' if is_heard else 'read nothing'}"


main(scenario)
