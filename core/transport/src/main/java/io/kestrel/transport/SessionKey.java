package io.kestrel.transport;

/**
 * One end's keys for a session or a multicast group: a secret for each direction, under which only one end sends. It accepts
 * each encrypted datagram once. It may move between threads, but belongs to one at a time.
 */
public final class SessionKey {
    /** Enough for 25 ms of reordering at 160,000 datagrams a second. A datagram that comes later is lost, and repaired. */
    private static final int WINDOW_NUMBERS = 4096;

    /** The last generation's datagrams may be overtaken by the next one's. */
    private static final int KEPT_GENERATIONS = 2;

    final Secret sending;
    final Encryptor encryptor;
    final Secret receiving;
    final TrafficKeys receivingKeys;
    final ReplayWindow window;

    private SessionKey(Wire wire, Secret secret, boolean isServer, long firstReceived) {
        this.sending = secret.derive(isServer ? "from server" : "from client");
        this.encryptor = Encryptor.ofSoleSender(wire.encryption());
        this.receiving = secret.derive(isServer ? "from client" : "from server");
        this.receivingKeys = new TrafficKeys(wire.encryption(), KEPT_GENERATIONS);
        this.window = new ReplayWindow(WINDOW_NUMBERS, firstReceived);
    }

    /** The secret must be new, and each end may make only one key from it. */
    static SessionKey ofSession(Wire wire, Secret secret, boolean isServer) {
        return new SessionKey(wire, secret, isServer, 0);
    }

    /** For the only sender to a multicast group, who has just drawn that secret. */
    public static SessionKey ofGroupSender(Wire wire, Secret secret) {
        return new SessionKey(wire, secret, true, 0);
    }

    /** For a member of a multicast group, which never sends to it, and takes no datagram from before that number. */
    public static SessionKey ofGroupMember(Wire wire, Secret secret, long firstNumber) {
        return new SessionKey(wire, secret, false, firstNumber);
    }

    /** For any thread: the key of this session's reports to the node's presence port. Each end may ask only once. */
    public SessionKey forPresence(Wire wire, boolean isServer) {
        return new SessionKey(wire, (isServer ? receiving : sending).derive("presence"), isServer, 0);
    }

    /** The packet number of this end's next datagram. */
    public long nextNumber() {
        return encryptor.next();
    }
}
