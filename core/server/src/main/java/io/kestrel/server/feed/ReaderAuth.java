package io.kestrel.server.feed;

import io.kestrel.transport.Grant;
import io.kestrel.transport.Secret;
import io.kestrel.transport.Session;

/** How a feed checks its readers' keys. A node derives their secrets, and a relay takes them from tickets. It belongs to the feed's thread. */
sealed interface ReaderAuth permits NodeAuth, RelayAuth {
    /** The secret that the open Hello should be sealed with; null if its ticket, or its lack of one, does not suit this feed. */
    Secret proofOf(Grant reader);

    /** The grant for which readers need a ticket; null on a node. */
    Grant relay();

    /** Whether to let in a reader that shows that pass, though this feed may have missed a revocation. */
    boolean admitsOutOfTouch(Grant reader, long pass);

    /** 0 on a relay. */
    long passFor(Grant reader);

    /** Takes the open datagram, which is for a node and belongs to no session. Returns false if it is malformed or forged. */
    boolean onRequest(int type, long from, long nowNs);

    /** For any thread: whether a change of the nodes' key has retired that key. On a node, such a key proves nothing to begin with. */
    default boolean isRetired(long keyId) {
        return false;
    }

    default void onAdmitted(Session session) {}

    default void onClosed(Session session) {}

    default void poll(boolean isIdle, long nowNs) {}
}
