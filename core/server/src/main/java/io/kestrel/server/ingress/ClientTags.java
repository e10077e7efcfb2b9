package io.kestrel.server.ingress;

import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The fair-queueing tags of the client IDs that share one session. The session's own tag advances only as far as that of its
 * busiest client ID, so a session that carries four busy gateways gets four shares of its key. The lane keeps these tags, since
 * it reads every request anyway, and the sequencer is told only each envelope's {@link Envelope#shareBytes}.
 */
final class ClientTags {
    /**
     * A key may name any number of client IDs, so they are hashed into a fixed table, as in stochastic fair queueing. IDs
     * that collide have one share between them. It is a prime, so that evenly spaced IDs do not.
     */
    private static final int TAGS = 1021;

    private final UnsafeBuffer tags;

    /** It starts so far ahead that an unused tag trails it by any lag. */
    private long top = Integer.MAX_VALUE;
    /** The latest client ID's tag is kept here, so a session with only one never touches the table. */
    private int lastClient;

    private long lastTag;

    /** How many client IDs the present session has named, counted up to two. */
    private volatile int clients;

    ClientTags(Memory memory) {
        this.tags = memory.allocate(TAGS * Long.BYTES);
    }

    /** A new session has the slot. */
    void onSessionOpened() {
        clients = 0;
    }

    /** For any thread: whether several gateways have used the session, so that one may wait behind another. */
    boolean isShared() {
        return clients > 1;
    }

    /** The tag of the busiest client ID. */
    long top() {
        return top;
    }

    /** @param lagBytes how far a client ID may trail the busiest and still make up for it */
    void charge(int client, int costBytes, long lagBytes) {
        if (clients == 0 || (client != lastClient && clients == 1)) {
            clients = clients == 0 ? 1 : 2;
        }
        if (client != lastClient) {
            tags.putLong(offset(lastClient), lastTag);
            lastClient = client;
            lastTag = tags.getLong(offset(client));
        }
        lastTag = Math.max(lastTag, top - lagBytes) + costBytes;
        top = Math.max(top, lastTag);
    }

    private static int offset(int client) {
        return Math.floorMod(client, TAGS) * Long.BYTES;
    }
}
