package io.kestrel.transport;

import io.kestrel.transport.wire.ByeEncoder;
import java.util.HexFormat;

/**
 * What a handshake leaves at both ends.
 *
 * @param id chosen at random by the client, and kept when it shakes hands again with a higher {@code attempt}
 * @param nonce chosen by the server, so that no earlier session has had this one's keys
 * @param address the other end
 * @param datagramBytes the longest that either end sends: the lesser of their settings
 * @param version the newest wire version that both ends speak; neither sends anything mandatory of a later one
 */
public record Session(
        long id, int attempt, long nonce, Grant grant, long address, int datagramBytes, int version, SessionKey key) {
    /** From which both ends derive the {@link SessionKey}. */
    public static Secret secretOf(Secret proof, long id, int attempt, long nonce) {
        return proof.derive("session", id, attempt, nonce);
    }

    /** The name of the shared-memory region through which a client on the same host offers to talk. It takes the key to know it, or another process could offer one in its place. */
    public static String regionName(Secret proof, long id, int attempt) {
        return HexFormat.of().toHexDigits(proof.derive("pipe", id, attempt).firstWord()) + ".pipe";
    }

    /** What the node's presence port knows this session by. It is not the ID, as an earlier attempt may still be reporting. */
    public long presenceId() {
        return id ^ nonce;
    }

    /** Encrypts and sends the datagram that has been begun. */
    public void send(Wire wire, Socket socket) {
        wire.send(socket, address, key);
    }

    /** Tells the server to forget this session. */
    public void sayBye(Wire wire, Socket socket) {
        wire.begin(new ByeEncoder()).session(id);
        send(wire, socket);
    }
}
