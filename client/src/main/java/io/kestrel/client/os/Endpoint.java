package io.kestrel.client.os;

import io.kestrel.client.KestrelException;
import io.kestrel.transport.Address;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code HOST:PORT} as a person wrote it. */
public record Endpoint(String host, int port) {
    static final int MAX_PORT = 65_535;

    private static final Pattern FORM = Pattern.compile("([\\w.-]+):(\\d{1,5})");

    public static Endpoint parse(String text) {
        Matcher parts = FORM.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
        if (port < 1 || port > MAX_PORT) {
            throw new KestrelException("'" + text + "' is not an address; write HOST:PORT, such as 127.0.0.1:7000.");
        }
        return new Endpoint(parts.group(1), port);
    }

    /** Looks the host up, and returns an {@link Address}. */
    public long resolve() {
        String complaint = "'" + host + "' has no IPv4 address; correct the name, or write the address itself.";
        try {
            for (InetAddress candidate : InetAddress.getAllByName(host)) {
                if (candidate instanceof Inet4Address) {
                    return Address.of(ByteBuffer.wrap(candidate.getAddress()).getInt(), port);
                }
            }
        } catch (UnknownHostException e) {
            throw new KestrelException(complaint, e);
        }
        throw new KestrelException(complaint);
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
