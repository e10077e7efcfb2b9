package io.kestrel.transport;

/**
 * A lasting secret under which any number of threads send, outside any session: in handshakes, between nodes, and between tools
 * and nodes. It does not detect replays, so each such exchange has a nonce or a challenge. An instance belongs to one thread.
 */
public final class SharedKey {
    final Secret secret;

    /** Null unless the nodes' key is being changed; then a key whose datagrams are accepted too. */
    final SharedKey alternative;

    /** Whether the last datagram was under the alternative, which is then tried first. */
    boolean expectsAlternative;

    public SharedKey(Secret secret) {
        this(secret, null);
    }

    SharedKey(Secret secret, SharedKey alternative) {
        this.secret = secret;
        this.alternative = alternative;
    }
}
