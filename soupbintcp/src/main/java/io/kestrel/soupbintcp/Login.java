package io.kestrel.soupbintcp;

import java.math.BigInteger;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;

/**
 * A Login Request. The protocol ignores the case of its fields, and their padding.
 *
 * @param next the sequence number of the first packet that the client wants; 0 for whichever comes next
 */
record Login(String user, String password, String session, long next) {
    static final int BYTES = 46;

    static Login parse(Link.Packet packet) throws ProtocolException {
        if (packet.type() != Link.LOGIN_REQUEST || packet.payload().length != BYTES) {
            throw new ProtocolException("The first packet must be a Login Request.");
        }
        String text = new String(packet.payload(), StandardCharsets.US_ASCII).toLowerCase(Locale.ROOT);
        String next = text.substring(26).strip();
        if (!next.matches("\\d*") || new BigInteger("0" + next).bitLength() >= Long.SIZE) {
            throw new ProtocolException("The requested sequence number is not a number.");
        }
        return new Login(
                text.substring(0, 6).strip(),
                text.substring(6, 16).strip(),
                text.substring(16, 26).strip(),
                next.isEmpty() ? 0 : Long.parseLong(next));
    }
}
