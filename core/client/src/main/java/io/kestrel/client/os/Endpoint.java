package io.kestrel.client.os;

import io.kestrel.client.KestrelException;
import io.kestrel.transport.Address;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** {@code HOST:PORT} as a person wrote it. */
public record Endpoint(String host, int port) {
    static final int MAX_PORT = 65_535;

    private static final Pattern FORM = Pattern.compile("([\\w.-]+):(\\d{1,5})");
    private static final Pattern LITERAL = Pattern.compile("[\\d.]+");

    public static Endpoint parse(String text) {
        Matcher parts = FORM.matcher(text);
        int port = parts.matches() ? Integer.parseInt(parts.group(2)) : 0;
        if (port < 1 || port > MAX_PORT) {
            throw new KestrelException("'" + text + "' is not an address; write HOST:PORT, such as 127.0.0.1:7000.");
        }
        return new Endpoint(parts.group(1), port);
    }

    /** Looks the host up, this once, and returns an {@link Address} to listen on. For others, see {@link HostNames}. */
    public long resolve() {
        return Address.of(findIp(host).orElseThrow(() -> unresolved(host)), port);
    }

    /** Whether the host is written as an address, which needs no look-up. */
    public boolean isLiteral() {
        return LITERAL.matcher(host).matches();
    }

    static int lookUp(String host) {
        return findIp(host).orElse(HostNames.NO_IP);
    }

    static KestrelException unresolved(String host) {
        return new KestrelException(
                "'" + host + "' has no IPv4 address; correct the name, or write the address itself.");
    }

    private static OptionalInt findIp(String host) {
        try {
            return Arrays.stream(InetAddress.getAllByName(host))
                    .filter(Inet4Address.class::isInstance)
                    .mapToInt(found -> ByteBuffer.wrap(found.getAddress()).getInt())
                    .findFirst();
        } catch (UnknownHostException _) {
            return OptionalInt.empty();
        }
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
