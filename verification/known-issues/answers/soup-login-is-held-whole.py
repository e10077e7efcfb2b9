#!/usr/bin/env python3
"""A tunnel holds up a SoupBinTCP client's whole connection. The client closes it, and logs in directly. The tunnel then delivers the login,
and the close a second later. The live session must not be fenced.
--control: the close comes with the login."""
import socket, struct, time
import alib

RELAY, TUNNEL = alib.BASE + 191, alib.BASE + 192


def case():
    with alib.Cluster() as c, socket.create_server(("127.0.0.1", TUNNEL)) as tunnel:
        c.found()
        user = c.user("gw", "publish", "--client", "12")
        c.relay("--soup", "127.0.0.1:%d" % RELAY)
        with socket.create_connection(("127.0.0.1", TUNNEL)) as abandoned:
            abandoned.sendall(b"\0/L" + f"{user[0]:<6}{user[1]:<10}{12:>10}{0:>20}".encode())
        live = alib.Soup(RELAY, user, "12")
        if live.first is None:
            raise alib.Harness("the user was not let in")
        with tunnel.accept()[0] as held, socket.create_connection(("127.0.0.1", RELAY), timeout=30) as relay:
            relay.sendall(held.recv(4096))
            time.sleep(0 if alib.CONTROL else 1)
            relay.shutdown(socket.SHUT_WR)
            relay.recv(4096)
        live.send(b"U", struct.pack(">q", live.first) + b"order")
        is_fenced = live.next()[0] != b"S"
        return is_fenced, "the live session was " + ("told %s" % live.debug if is_fenced else "not fenced")


alib.main(case)
