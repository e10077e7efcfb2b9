package io.kestrel.server.retention;

import io.kestrel.archive.RecordType;

/**
 * An operator's order, given with {@code kestrel expire}. It names its stream and history, because another founding or an accepted
 * loss puts other messages at the same offsets.
 *
 * @param end all before this offset in the log is to expire; it is a segment's start
 */
public record ExpiryOrder(long streamId, long history, long end) {
    public static final ExpiryOrder NONE = new ExpiryOrder(0, 0, 0);

    /** Only the releases before 0.3.0 wrote this file. */
    public static final RecordType<ExpiryOrder> TYPE = typeNamed("expiry-order");

    /** An order of such a release that this node knows of only from its peers. */
    public static final RecordType<ExpiryOrder> HEARD = typeNamed("withheld");

    private static RecordType<ExpiryOrder> typeNamed(String name) {
        return new RecordType<>(
                name,
                in -> new ExpiryOrder(in.nextLong(), in.nextLong(), in.nextLong()),
                (order, out) ->
                        out.putLong(order.streamId).putLong(order.history).putLong(order.end));
    }
}
