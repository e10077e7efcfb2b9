package io.kestrel.soupbintcp;

import java.io.IOException;
import java.math.BigInteger;
import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.OptionalLong;

/**
 * A Login Request, without the padding of its fields. The protocol ignores the case of the user and the password.
 *
 * @param number the requested sequence number; empty if that field is blank
 */
record Login(String user, String password, String session, OptionalLong number) {
    private static final int BYTES = 46;

    /** Reads a connection's first packet other than Debug packets. */
    static Login receive(Link link) throws IOException {
        Link.Packet packet = link.receive(BYTES);
        if (packet.type() != Link.LOGIN_REQUEST || packet.payload().length != BYTES) {
            throw new ProtocolException("The first packet must be a Login Request.");
        }
        String text = new String(packet.payload(), StandardCharsets.US_ASCII);
        String number = text.substring(26).strip();
        if (!number.matches("\\d*") || new BigInteger("0" + number).bitLength() >= Long.SIZE) {
            throw new ProtocolException("The requested sequence number is not a number.");
        }
        return new Login(
                text.substring(0, 6).strip().toLowerCase(Locale.ROOT),
                text.substring(6, 16).strip().toLowerCase(Locale.ROOT),
                text.substring(16, 26).strip(),
                number.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(number)));
    }
}
