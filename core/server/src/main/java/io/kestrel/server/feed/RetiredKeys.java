package io.kestrel.server.feed;

import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.TicketCheck;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReceiptDecoder;
import io.kestrel.transport.wire.TicketDecoder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds out, for one of a relay's feeds, which of its readers' keys a change of the nodes' key has retired. A ticket has no time in it,
 * and its holder need not renew it. So the relay shows each ticket that is in use to a node, and is told whether that node would
 * still issue it. A key from the relay's own root needs no such check, as the relay is retired with it.
 *
 * <p>Silence admits nobody: while the relay is in touch, a session begins and lasts only on one of the {@link FreshTickets}. A ticket
 * that a node issues through this relay is fresh at once.
 */
final class RetiredKeys {

    private static final long CHECK_GAP_NS = TimeUnit.SECONDS.toNanos(1);

    /** So that a crowd's checks do not overflow the node's socket. */
    private static final int PER_POLL = 16;

    /** One key whose ticket a reader has shown. */
    private static final class Shown {
        final Grant reader;
        final long ticketWord;
        int sessions;
        boolean isShownAgain;
        /** A node has said that it is retired. */
        boolean isRefused;

        long dueNs = Long.MIN_VALUE;
        long request;

        Shown(Grant reader, long ticketWord) {
            this.reader = reader;
            this.ticketWord = ticketWord;
        }
    }

    private final Grant relay;
    private final FreshTickets fresh;
    private final SharedKey sharedKey;
    private final Wire wire;
    private final Socket socket;
    private final Map<Grant, Shown> byReader = new HashMap<>();
    private final Map<Long, Shown> byRequest = new HashMap<>();
    private final Queue<Shown> unchecked = new ArrayDeque<>();
    /** In the order in which they are due. */
    private final Queue<Shown> checked = new ArrayDeque<>();

    private final Set<Long> retired = ConcurrentHashMap.newKeySet();
    private final TicketDecoder issued = new TicketDecoder();
    private final byte[] issuedTicket = new byte[Secret.WRAPPED_BYTES];
    private final ReceiptDecoder in = new ReceiptDecoder();
    private long nextRequest;
    /** Nothing can be confirmed while the relay is out of touch, so no session lapses until a lifetime after that. */
    private long lapsesFromNs = Long.MIN_VALUE;

    RetiredKeys(Key key, FreshTickets fresh, Wire wire, Socket socket, long nonce) {
        this.fresh = fresh;
        this.relay = key.grant();
        this.sharedKey = new SharedKey(key.read());
        this.wire = wire;
        this.socket = socket;
        this.nextRequest = nonce;
    }

    /** For any thread. */
    boolean contains(long keyId) {
        return !retired.isEmpty() && retired.contains(keyId);
    }

    /** The relay's key has opened that ticket, so a node once issued it. Returns false if the reader must wait for a node's word on it. */
    boolean onShown(Grant reader, byte[] ticket, boolean isInTouch, long nowNs) {
        if (Roots.haveSameLabel(reader.keyId(), relay.keyId())) {
            return true;
        }
        fresh.shownWords.put(reader, TicketCheck.wordOf(ticket));
        Shown shown = watch(reader);
        shown.isShownAgain = true;
        if (!shown.isRefused && fresh.contains(shown.ticketWord, nowNs)) {
            retired.remove(reader.keyId());
            return true;
        }
        return shown.isRefused || (!isInTouch && !contains(reader.keyId()));
    }

    /** Takes the open datagram, a ticket that the relay's source has sent for a reader. */
    void onIssued(long nowNs) {
        if (wire.read(issued)
                && issued.relayKeyId() == relay.keyId()
                && issued.relayFirstClient() == relay.firstClient()
                && issued.relayLastClient() == relay.lastClient()
                && wire.restBytes() == Secret.WRAPPED_BYTES) {
            wire.in().getBytes(wire.restOffset(), issuedTicket);
            fresh.add(TicketCheck.wordOf(issuedTicket), nowNs);
        }
    }

    void onOutOfTouch(long nowNs) {
        lapsesFromNs = nowNs + Feeds.TICKET_LIFETIME_NS;
    }

    void countSessions(Grant reader, int more) {
        if (fresh.shownWords.containsKey(reader)) {
            watch(reader).sessions += more;
        }
    }

    void poll(long source, long nowNs) {
        for (int i = 0; i < PER_POLL && isAnyDue(nowNs); i++) {
            Shown shown = (unchecked.isEmpty() ? checked : unchecked).remove();
            boolean hasLapsed = shown.sessions > 0 && nowNs >= lapsesFromNs && !fresh.contains(shown.ticketWord, nowNs);
            setRetired(shown, shown.isRefused || hasLapsed);
            if (shown.sessions == 0 && !shown.isShownAgain) {
                byReader.remove(shown.reader);
                byRequest.remove(shown.request);
            } else {
                shown.isShownAgain = false;
                shown.dueNs = nowNs + CHECK_GAP_NS;
                checked.add(shown);
                ask(shown, source);
            }
        }
    }

    /** Takes the open datagram, and returns false unless it answers one of these checks. */
    boolean onReceipt(long nowNs) {
        Shown shown = byRequest.get(wire.session());
        if (shown == null || !wire.read(in) || in.ticketVerdict() <= 0 || !wire.authenticate(sharedKey)) {
            return false;
        }
        shown.isRefused = in.ticketVerdict() == TicketCheck.RETIRED;
        setRetired(shown, shown.isRefused);
        if (shown.isRefused) {
            fresh.remove(shown.ticketWord);
        } else {
            fresh.add(shown.ticketWord, nowNs);
        }
        byRequest.remove(shown.request);
        beginRequest(shown);
        return true;
    }

    private Shown watch(Grant reader) {
        Shown shown = byReader.get(reader);
        if (shown == null) {
            shown = new Shown(reader, fresh.shownWords.get(reader));
            byReader.put(reader, shown);
            beginRequest(shown);
            unchecked.add(shown);
        }
        return shown;
    }

    private void setRetired(Shown shown, boolean isRetired) {
        if (isRetired) {
            retired.add(shown.reader.keyId());
        } else if (contains(shown.reader.keyId())) {
            retired.remove(shown.reader.keyId());
        }
    }

    private boolean isAnyDue(long nowNs) {
        return !unchecked.isEmpty() || (!checked.isEmpty() && nowNs >= checked.element().dueNs);
    }

    /** A request keeps its number until it is answered, so a slow answer counts and a replayed one does not. */
    private void beginRequest(Shown shown) {
        shown.request = nextRequest++;
        byRequest.put(shown.request, shown);
    }

    private void ask(Shown shown, long source) {
        TicketCheck.begin(wire, shown.request, relay, shown.reader, shown.ticketWord);
        wire.send(socket, source, sharedKey);
        socket.flush();
    }
}
