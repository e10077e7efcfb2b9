package io.kestrel.moldudp64;

import io.kestrel.client.KestrelException;
import java.net.Inet4Address;
import java.nio.ByteBuffer;

/** The IPv4 addresses that share their first bits with that one. */
public record Subnet(int ip, int bits) {
    /** From {@code 10.1.0.0/16}, or from one address. */
    public static Subnet parse(String text) {
        String advice = "'" + text + "' is not a subnet; write one such as 10.1.0.0/16, or one address.";
        if (!text.matches("(\\d{1,3}\\.){3}\\d{1,3}(/([12]?\\d|3[012]))?")) {
            throw new KestrelException(advice);
        }
        String[] parts = text.split("/");
        try {
            int ip = ByteBuffer.wrap(Inet4Address.ofLiteral(parts[0]).getAddress())
                    .getInt();
            return new Subnet(ip, parts.length == 1 ? Integer.SIZE : Integer.parseInt(parts[1]));
        } catch (IllegalArgumentException e) {
            throw new KestrelException(advice, e);
        }
    }

    boolean contains(int other) {
        return Integer.numberOfLeadingZeros(ip ^ other) >= bits;
    }
}
