#!/usr/bin/env python3
"""Publishes each line of stdin through a relay that serves SoupBinTCP, and prints its number and position.

usage: KESTREL_PASSWORD=... publish.py HOST:PORT USER CLIENT-ID
"""
import codecs, os, re, socket, struct, sys, threading, time

if sys.argv[1:] in (["-h"], ["--help"]):
    print(__doc__.rstrip())
    sys.exit()
if not re.fullmatch(r"[^: ]+:\d{1,5} [\w-]{1,6} \d{1,10}", " ".join(sys.argv[1:])):
    sys.exit(__doc__.rstrip())
password = os.environ.get("KESTREL_PASSWORD", "").strip()
if not 0 < len(password) <= 10:
    sys.exit("Set KESTREL_PASSWORD to what `kestrel key password` prints for that user's key.")
host, port = sys.argv[1].split(":")
user, session = sys.argv[2], sys.argv[3]
link, seq = None, 0  # 0 asks the relay for this client's next number.
unsettled = False  # whether message `seq` has been sent, and has had no answer
sending = threading.Lock()  # held for each exchange, so that no heartbeat gets inside a packet or before a login


def keep_alive():
    """The relay drops a silent session."""
    while True:
        time.sleep(1)
        with sending:
            try:
                if link is not None:
                    link.sendall(b"\0\1R")
            except OSError:
                pass  # The next exchange finds out why.


def give_up(why):
    sys.exit(f"{why} Message {seq} may or may not be in the stream." if unsettled else why)


def exchange(packet):
    """Sends a packet, and returns the payload of its answer, and the last Debug packet before that."""
    link.sendall(struct.pack(">H", len(packet)) + packet)
    why = "The relay closed the connection."
    while len(header := incoming.read(3)) == 3:
        length, kind = struct.unpack(">Hc", header)
        body = incoming.read(length - 1)
        if kind == b"+":
            why = body.decode()
        if kind == b"+" and body.startswith(b"refused"):
            sys.exit(why)
        if kind == b"+" and body.startswith((b"fenced", b"expired", b"lost")):
            give_up(why)
        if kind == b"J" and not (unsettled and body == b"S"):  # S may pass, as when there is no leader.
            give_up(why)
        if kind in b"AS" and len(body) == length - 1:
            return body, why
    raise ConnectionError(why)


def publish(line):
    """Returns the message's number and position."""
    global link, incoming, session, seq, unsettled
    for attempt in range(30):
        try:
            while link is None:
                link = socket.create_connection((host, int(port)), timeout=15)
                incoming = link.makefile("rb")
                accepted, why = exchange(f"L{user:<6}{password:<10}{session:>10}{seq:>20}".encode())
                # Under this name, unlike the client ID, a later login cannot fence a standby that has taken over.
                session, seq = accepted[:10].decode(), int(accepted[10:])
                if why.startswith("again"):  # Only a login with this newest name takes the client ID over.
                    link.close()
                    link = None
            unsettled = True
            answer, _ = exchange(b"U" + struct.pack(">q", seq) + line)
            seq, unsettled = seq + 1, False
            return struct.unpack(">qq", answer)
        except OSError as error:  # The message may have got in. Under the same number, it cannot get in twice.
            print(f"Retrying after: {error}", file=sys.stderr)
            link = None
            time.sleep(1)
    give_up("Gave up.")


threading.Thread(target=keep_alive, daemon=True).start()
for line in filter(None, (line.removeprefix(codecs.BOM_UTF8).rstrip(b"\r\n") for line in sys.stdin.buffer)):
    if len(line) > 65526:
        sys.exit(f"A line has {len(line)} bytes, and a packet holds 65526; it and those after it were not sent.")
    with sending:
        number, position = publish(line)
    try:
        print(number, position, flush=True)
    except OSError as error:
        print(f"Cannot write the output: {error}. Message {number} is at position {position}.", file=sys.stderr)
        os._exit(1)  # An ordinary exit would try to write it again.
