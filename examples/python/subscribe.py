#!/usr/bin/env python3
"""Prints the stream from a relay that serves SoupBinTCP, and resumes after a lost connection.

usage: KESTREL_PASSWORD=... subscribe.py HOST:PORT USER [FIRST-MESSAGE-NUMBER]
"""
import os, re, socket, struct, sys, time

if sys.argv[1:] in (["-h"], ["--help"]):
    print(__doc__.rstrip())
    sys.exit()
if not re.fullmatch(r"[^: ]+:\d{1,5} [\w-]{1,6}( \d{1,20})?", " ".join(sys.argv[1:])):
    sys.exit(__doc__.rstrip())
password = os.environ.get("KESTREL_PASSWORD", "").strip()
if not 0 < len(password) <= 10:
    sys.exit("Set KESTREL_PASSWORD to what `kestrel key password` prints for that user's key.")
host, port = sys.argv[1].split(":")
user = sys.argv[2]
session, number = "", int(sys.argv[3]) if len(sys.argv) > 3 else 1


def show(number, message):
    try:
        print(number, message.decode(errors="backslashreplace"), flush=True)
    except BrokenPipeError:
        os._exit(0)
    except OSError as error:  # This is no lost connection, and Python would write the line again with the next.
        print(f"Cannot write the output: {error}. Resume at message {number}.", file=sys.stderr)
        os._exit(1)


def send(link, packet):
    link.sendall(struct.pack(">H", len(packet)) + packet)


def read(incoming, count):
    data = incoming.read(count)
    if len(data) < count:
        raise ConnectionError("the relay closed the connection")
    return data


while True:
    why = None  # what the last packet said, if it was a Debug packet
    try:
        with socket.create_connection((host, int(port)), timeout=15) as link, link.makefile("rb") as incoming:
            send(link, f"L{user:<6}{password:<10}{session:>10}{number:>20}".encode())
            sent_at = time.monotonic()
            while True:
                packet = read(incoming, struct.unpack(">H", read(incoming, 2))[0])
                kind, body = packet[:1], packet[1:]
                if kind == b"A":
                    session, number = body[:10].decode().strip(), int(body[10:])
                elif kind == b"S":
                    if body:  # An empty packet stands for a message that the key may not read.
                        show(number, body)
                    number += 1
                elif kind == b"J":
                    sys.exit(why)
                why = body.decode() if kind == b"+" else None
                if kind == b"+" and body.startswith((b"Fell behind", b"Caught up")):  # These end no session.
                    print(why, file=sys.stderr, flush=True)
                    why = None
                if time.monotonic() - sent_at >= 1:
                    send(link, b"R")
                    sent_at = time.monotonic()
    except OSError as error:
        if why:  # The relay has said why it ended the session.
            sys.exit(why)
        print(f"{error}; resuming at message {number}", file=sys.stderr)
        time.sleep(1)
