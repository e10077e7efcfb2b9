package io.kestrel.transport;

import io.kestrel.transport.wire.ReceiptEncoder;
import java.nio.ByteBuffer;

/** A relay's question whether a node would issue a reader that very ticket now. Question and answer are under the relay's own secret. */
public final class TicketCheck {
    /** A Receipt's {@code ticketVerdict}. It is 0 in one that is about a revocation. */
    public static final byte STILL_ISSUED = 1;

    public static final byte RETIRED = 2;

    private TicketCheck() {}

    /** Stands for a ticket in a Receipt. It is never 0. */
    public static long wordOf(byte[] ticket) {
        return ByteBuffer.wrap(ticket).getLong() | 1;
    }

    /** Begins the question. Its answer has {@code request} as its first word. */
    public static void begin(Wire wire, long request, Grant relay, Grant reader, long ticketWord) {
        wire.begin(new ReceiptEncoder())
                .session(request)
                .relayKeyId(relay.keyId())
                .relayFirstClient(relay.firstClient())
                .relayLastClient(relay.lastClient())
                .ticketWord(ticketWord)
                .keyId(reader.keyId())
                .role(reader.role().ordinal())
                .firstClient(reader.firstClient())
                .lastClient(reader.lastClient())
                .firstTopic(reader.readLimit().firstTopic())
                .endTopic(reader.readLimit().endTopic())
                .readFlags(reader.readLimit().flags())
                .isWriteLimited(Wire.flag(reader.writeLimit().isLimited()))
                .firstWriteTopic(reader.writeLimit().firstTopic())
                .lastWriteTopic(reader.writeLimit().lastTopic());
    }
}
