package io.kestrel.transport;

/** An IPv4 address and a port packed into a {@code long}, so that the message path allocates nothing. */
public final class Address {
    private Address() {}

    public static long of(int ip, int port) {
        return Integer.toUnsignedLong(ip) << 16 | port;
    }

    public static int ip(long address) {
        return (int) (address >>> 16);
    }

    public static int port(long address) {
        return (int) (address & 0xFFFF);
    }

    public static long withPort(long address, int port) {
        return of(ip(address), port);
    }

    public static String host(long address) {
        int ip = ip(address);
        return (ip >>> 24) + "." + (ip >>> 16 & 0xFF) + "." + (ip >>> 8 & 0xFF) + "." + (ip & 0xFF);
    }

    public static String toString(long address) {
        return host(address) + ":" + port(address);
    }
}
