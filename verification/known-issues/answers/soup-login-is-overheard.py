#!/usr/bin/env python3
"""A SoupBinTCP reader logs in through a proxy, which later sends the bytes that it saw on a connection of its own. It must not be let in.
--control: the proxy misses the password."""
import socket, threading
import alib

RELAY, PROXY = alib.BASE + 191, alib.BASE + 192
LOGIN_BYTES, PASSWORD = 49, slice(9, 19)


def case():
    with alib.Cluster() as c, socket.create_server(("127.0.0.1", PROXY)) as listener:
        c.found()
        user = c.user("md", "subscribe")
        c.relay("--soup", "127.0.0.1:%d" % RELAY)
        overheard = bytearray()

        def forward():
            with listener.accept()[0] as client, socket.create_connection(("127.0.0.1", RELAY), timeout=30) as relay:
                overheard.extend(client.recv(LOGIN_BYTES, socket.MSG_WAITALL))
                relay.sendall(overheard)
                while answer := relay.recv(4096):
                    client.sendall(answer)

        threading.Thread(target=forward, daemon=True).start()
        honest = alib.Soup(PROXY, user)
        if honest.first is None:
            raise alib.Harness("the user was not let in")
        if alib.CONTROL:
            overheard[PASSWORD] = b"x" * 10
        with socket.create_connection(("127.0.0.1", RELAY), timeout=30) as thief:
            thief.sendall(overheard)
            kind = thief.recv(3, socket.MSG_WAITALL)[2:]
        return kind == b"A", "the overheard login was " + ("accepted" if kind == b"A" else "not accepted")


alib.main(case)
