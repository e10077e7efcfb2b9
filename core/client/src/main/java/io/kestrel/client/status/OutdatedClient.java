package io.kestrel.client.status;

import java.util.Comparator;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The programs on one host that use one key, if their release is older than a node's, or their key descends from a root that is being replaced.
 *
 * @param ip for a reader of a relay, that of the relay nearest to the node
 * @param version the newest wire version that they speak
 */
public record OutdatedClient(long keyId, int ip, int version, boolean hasOldKey) {
    public static final int BYTES = 15;

    public static final Comparator<OutdatedClient> ORDER = Comparator.comparingLong(OutdatedClient::keyId)
            .thenComparingInt(OutdatedClient::ip)
            .thenComparingInt(OutdatedClient::version);

    private static final int IP = 8;
    private static final int VERSION = 12;
    private static final int HAS_OLD_KEY = 14;

    static OutdatedClient read(DirectBuffer in, int at) {
        return new OutdatedClient(
                in.getLong(at), in.getInt(at + IP), in.getShort(at + VERSION), in.getByte(at + HAS_OLD_KEY) != 0);
    }

    public void write(MutableDirectBuffer out, int at) {
        out.putLong(at, keyId);
        out.putInt(at + IP, ip);
        out.putShort(at + VERSION, (short) version);
        out.putByte(at + HAS_OLD_KEY, (byte) (hasOldKey ? 1 : 0));
    }
}
