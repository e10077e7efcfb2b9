"""The example venue as docs/fix.md sets it up, and a small FIX 4.4 counterparty."""
import socket
from englib import *

SOH = "\x01"
PASSWORDS = {"ALICE": "alice-example", "BOB": "bob-example"}


class Venue:
    def __init__(self, orders=None, results=None, sessions=2):
        clients = "5-%d" % (4 + sessions)
        self.orders, self.results = together(lambda: Cluster(settings=orders).found(), lambda: Cluster(settings=results, offset=100).found())
        self.dir, self.port = self.orders.dir + "/venue", PORT_BASE + 200
        os.mkdir(self.dir)
        os.symlink(self.orders.dir, self.dir + "/orders")
        os.symlink(self.results.dir, self.dir + "/results")
        together(lambda: (self.orders.key("engine", "--role", "publish-subscribe", "--read", "all", "--client", 900),
                          self.orders.key("fix", "--role", "publish-subscribe", "--read", "all", "--client", clients, "--topic", clients)),
                 lambda: (self.results.key("engine", "--role", "publish-subscribe", "--read", "all", "--client", 900),
                          self.results.key("fix", "--role", "subscribe", "--topic", clients)))
        with open(self.dir + "/fix.cfg", "w") as out:
            out.write(open("examples/fix.cfg").read().replace("9880", str(self.port)))
            for client in range(7, 5 + sessions):
                PASSWORDS["BROKER%d" % client] = "example"
                out.write("\n[SESSION]\nTargetCompID=BROKER%d\nLogonPassword=example\nKestrelClient=%d\n" % (client, client))

    def engine(self, snapshots="snapshots", wait=True):
        engine = self.orders.spawn(java() + ["io.kestrel.examples.venue.Engine", self.dir, self.dir + "/" + snapshots])
        need(not wait or (until(lambda: engine.said("resumes at") or engine.ended(), 60) and not engine.ended()), "the engine did not start: %s" % engine.errors[-3:])
        return engine

    def gateway(self, must_start=True):
        gateway = self.orders.spawn(java(*map(os.path.abspath, glob.glob("examples/target/fix/*.jar"))) + ["io.kestrel.examples.venue.FixGateway", self.dir, self.dir + "/fix.cfg"])
        until(lambda: gateway.said("accepts FIX") or gateway.ended(), 60)
        if gateway.ended():
            gateway.threads[1].join(5)
        need(not must_start or gateway.said("accepts FIX"), "the gateway did not start: %s" % gateway.errors[-3:])
        return gateway


def stamp():
    return time.strftime("%Y%m%d-%H:%M:%S", time.gmtime())


def frame(fields):
    body = "".join("%s=%s%s" % (tag, value, SOH) for tag, value in fields)
    head = "8=FIX.4.4%s9=%d%s%s" % (SOH, len(body), SOH, body)
    return ("%s10=%03d%s" % (head, sum(head.encode("latin-1")) % 256, SOH)).encode("latin-1")


class Broker:
    """Keeps its sequence numbers between connections, asks for what it has missed, and resends what it is asked for."""

    def __init__(self, name, port, heartbeat=30):
        self.name, self.port, self.heartbeat = name, port, heartbeat
        self.next_out, self.next_in, self.sent, self.early = 1, 1, {}, {}
        self.got, self.raw, self.faults = [], [], []
        self.lock, self.socket, self.on, self.asked, self.last_sent = threading.RLock(), None, False, False, 0

    def logon(self, reset=False, seconds=15):
        try:
            connection = socket.create_connection(("127.0.0.1", self.port), 5)
        except OSError:
            return False
        with self.lock:
            connection.settimeout(None)
            self.socket, self.on, self.asked, self.early = connection, False, False, {}
            if reset:
                self.next_out, self.next_in, self.sent = 1, 1, {}
            self.send("A", [(98, 0), (108, self.heartbeat)] + ([(141, "Y")] if reset else []) + [(554, PASSWORDS[self.name])])
        threading.Thread(target=self._read, args=(connection,), daemon=True).start()
        threading.Thread(target=self._beat, args=(connection,), daemon=True).start()
        until(lambda: self.on or self.socket is not connection, seconds, 0.01)
        if not self.on:
            self.drop()
        return self.on

    def drop(self):
        connection, self.socket, self.on = self.socket, None, False
        try:
            connection and connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def logout(self):
        self.send("5", [])
        until(lambda: self.socket is None, 5, 0.02)
        self.drop()

    def send(self, kind, fields):
        with self.lock:
            number, self.next_out = self.next_out, self.next_out + 1
            if kind not in "012345A":
                self.sent[number] = (kind, fields, stamp())
            self._write(kind, number, [], fields)

    def order(self, name, side, price, quantity, more=()):
        self.send("D", [(11, name), (55, "KES"), (54, {"buy": 1, "sell": 2}[side]), (60, stamp()), (38, quantity), (40, 2), (44, price), *more])

    def cancel(self, name, order, side="buy"):
        self.send("F", [(11, name), (41, order), (55, "KES"), (54, {"buy": 1, "sell": 2}[side]), (60, stamp()), (38, 1)])

    def reports(self, name=None):
        return [m for m in list(self.got) if m[35] in "89" and name in (None, m.get(11))]

    def _write(self, kind, number, header, fields):
        try:
            self.last_sent, connection = time.time(), self.socket
            connection and connection.sendall(frame([(35, kind), (49, self.name), (56, "VENUE"), (34, number), (52, stamp())] + header + fields))
        except OSError:
            pass

    def _beat(self, connection):
        while self.socket is connection and self.heartbeat:
            if self.on and time.time() - self.last_sent > self.heartbeat * 0.8:
                self.send("0", [])
            time.sleep(0.1)

    def _read(self, connection):
        data = ""
        while True:
            try:
                more = connection.recv(1 << 16)
            except OSError:
                more = b""
            with self.lock:
                if self.socket is not connection or not more:
                    if self.socket is connection:
                        self.drop()
                    return connection.close()
                *whole, data = re.split("(?<=\x0110=\\d\\d\\d\x01)", data + more.decode("latin-1"))
                for message in whole:
                    self._take({int(field.split("=", 1)[0]): field.split("=", 1)[1] for field in message.split(SOH)[:-1]})

    def _take(self, m):
        m["seen"] = time.time()
        self.raw.append(m)
        number = int(m[34])
        if m[35] == "A":
            self.on = True
        elif m[35] == "1":
            self.send("0", [(112, m[112])])
        elif m[35] == "2":
            for n in range(int(m[7]), self.next_out if m[16] == "0" else int(m[16]) + 1):
                kind, fields, first = self.sent.get(n, ("4", [(123, "Y"), (36, n + 1)], stamp()))
                self._write(kind, n, [(43, "Y"), (122, first)], fields)
        if number < self.next_in:
            if m.get(43) != "Y":
                self.faults.append("MsgSeqNum too low, %d for %d: %s" % (number, self.next_in, m))
            return
        self.early[number] = m
        while self.next_in in self.early:
            m = self.early.pop(self.next_in)
            self.got.append(m)
            self.next_in = int(m[36]) if m[35] == "4" else self.next_in + 1
            if m[35] == "4":
                self.early = {n: later for n, later in self.early.items() if n >= self.next_in}
        if self.early and not self.asked:
            self.send("2", [(7, self.next_in), (16, 0)])
        self.asked = bool(self.early)
