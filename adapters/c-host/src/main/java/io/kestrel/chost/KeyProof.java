package io.kestrel.chost;

import io.kestrel.transport.Feeds;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Host;
import io.kestrel.transport.Key;
import io.kestrel.transport.Network;
import io.kestrel.transport.SharedKey;
import io.kestrel.transport.Socket;
import io.kestrel.transport.TicketCheck;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.ReceiptDecoder;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Shows that a key is genuine and has not been retired. A subscriber whose key says that it may read everything maps the relay's
 * memory, where nothing checks that key.
 *
 * <p>The program has chosen its secret, so no answer under that proves anything. Instead this makes the key's ticket for this relay,
 * and asks the nodes, under the relay's secret, whether they would issue the same. Only a node that is in touch with a leader answers.
 */
final class KeyProof implements AutoCloseable {
    private static final long RENEW_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long RETRY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Host host;
    private final Network network;
    private final OwnRelay relay;
    private final Grant reader;
    private final long ticketWord;
    private final SharedKey relaySecret;
    private final Socket.Listener answers = this::onDatagram;

    /** Both are null between inquiries. */
    private Socket socket;

    private Wire wire;
    private long request;
    private long askedNs;
    private long retryDueNs;
    private long renewDueNs = Long.MIN_VALUE;
    private long validUntilNs = Long.MIN_VALUE;
    /** What the relay had while the proof held. No node can renew that in an outage, and until the stream grows none need. */
    private long provenEnd = -1;

    KeyProof(Host host, Network network, OwnRelay relay, Key key) {
        this.host = host;
        this.network = network;
        this.relay = relay;
        this.reader = key.grant();
        this.ticketWord = TicketCheck.wordOf(key.ticketFor(relay.key()));
        this.relaySecret = new SharedKey(relay.key().read());
    }

    /** Asks when that is due, and returns whether the key may read now. */
    boolean poll(long nowNs) {
        if (!reader.mayReadEverything()) {
            return true;
        }
        if (nowNs >= renewDueNs) {
            ask(nowNs);
            provenEnd = nowNs < validUntilNs ? relay.knownEnd().getAsLong() : provenEnd;
        }
        return nowNs < validUntilNs || relay.knownEnd().getAsLong() <= provenEnd;
    }

    private void ask(long nowNs) {
        // An answer counts from when it was first asked for, so one that has waited through a pause proves nothing
        // about the present.
        if (socket == null || nowNs - askedNs > RENEW_NS) {
            close();
            socket = network.open(0);
            wire = new Wire(host, Wire.MIN_DATAGRAM_BYTES);
            request = host.random().nextLong();
            askedNs = nowNs;
            retryDueNs = nowNs;
        }
        if (nowNs >= retryDueNs) {
            retryDueNs = nowNs + RETRY_NS;
            TicketCheck.begin(wire, request, relay.key().grant(), reader, ticketWord);
            relay.cluster().get().memberFeeds().forEach(feed -> wire.send(socket, feed, relaySecret));
            socket.flush();
        }
        socket.receive(answers);
        if (nowNs < renewDueNs) {
            close();
        }
    }

    /** A refusal is ignored, as in the middle of a change of the nodes' key another node may know better. */
    private void onDatagram(long from, DirectBuffer buffer, int offset, int length) {
        ReceiptDecoder receipt = new ReceiptDecoder();
        if (wire.open(buffer, offset, length) == ReceiptDecoder.TEMPLATE_ID
                && wire.session() == request
                && wire.authenticate(relaySecret)
                && wire.read(receipt)
                && receipt.ticketVerdict() == TicketCheck.STILL_ISSUED) {
            renewDueNs = askedNs + RENEW_NS;
            validUntilNs = askedNs + Feeds.TICKET_LIFETIME_NS;
        }
    }

    @Override
    public void close() {
        if (socket != null) {
            socket.close();
            socket = null;
            wire = null;
        }
    }
}
