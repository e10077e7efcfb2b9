package io.kestrel.transport;

import java.util.Arrays;

/**
 * An IPv4 address and a port packed into a {@code long}, so that the message path allocates nothing. One that was
 * written as a host name also carries a number for that name, by which the socket finds the host if it moves. Its IP
 * address is the one that the name had at first, or 0.0.0.0 if it had none.
 */
public final class Address {
    public static final int MAX_NAMES = Short.MAX_VALUE;

    private static final int NAME_SHIFT = 48;

    private Address() {}

    public static long of(int ip, int port) {
        return Integer.toUnsignedLong(ip) << 16 | port;
    }

    /** Names are numbered from 1, by each process for itself. */
    public static long named(int nameNumber, int ip, int port) {
        return (long) nameNumber << NAME_SHIFT | of(ip, port);
    }

    public static int nameNumber(long address) {
        return (int) (address >>> NAME_SHIFT);
    }

    public static boolean isNamed(long address) {
        return nameNumber(address) != 0;
    }

    public static boolean isResolved(long address) {
        return ip(address) != 0;
    }

    /** Whether it is in 224.0.0.0/4. */
    public static boolean isMulticast(long address) {
        return ip(address) >>> 28 == 0xE;
    }

    public static int ip(long address) {
        return (int) (address >>> 16);
    }

    public static int port(long address) {
        return (int) (address & 0xFFFF);
    }

    public static long withPort(long address, int port) {
        return named(nameNumber(address), ip(address), port);
    }

    public static String host(long address) {
        int ip = ip(address);
        return (ip >>> 24) + "." + (ip >>> 16 & 0xFF) + "." + (ip >>> 8 & 0xFF) + "." + (ip & 0xFF);
    }

    /** The inverse of {@link #toString(long)}. */
    public static long parse(String literal) {
        int colon = literal.lastIndexOf(':');
        int ip = Arrays.stream(literal.substring(0, colon).split("\\.", -1))
                .mapToInt(Integer::parseInt)
                .reduce(0, (high, low) -> high << Byte.SIZE | low);
        return of(ip, Integer.parseInt(literal.substring(colon + 1)));
    }

    public static String toString(long address) {
        return host(address) + ":" + port(address);
    }
}
