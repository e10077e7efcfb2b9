package io.kestrel.server.peer;

import io.kestrel.client.Cluster;
import io.kestrel.client.Setting;
import io.kestrel.client.Settings;
import io.kestrel.transport.Wire;
import io.kestrel.transport.wire.SettingDigestDecoder;
import io.kestrel.transport.wire.SettingDigestEncoder;
import org.agrona.collections.Int2IntHashMap;

/** A digest of each of this node's settings, as a greeting carries them, and their comparison with a peer's. */
final class SettingDigests {
    private static final int ENTRY_BYTES = SettingDigestEncoder.BLOCK_LENGTH;

    private final int[] digestByTag = new int[Long.SIZE];
    private final boolean[] isKnownTag = new boolean[Long.SIZE];
    private final SettingDigestEncoder out = new SettingDigestEncoder();
    private final SettingDigestDecoder in = new SettingDigestDecoder();
    /** The setting has so few values that a peer's digest shows its own. */
    private final Int2IntHashMap lanesByDigest = new Int2IntHashMap(0);

    private int peerLanes;

    SettingDigests(Settings settings) {
        for (int lanes = 1; lanes <= Cluster.MAX_LANES; lanes++) {
            lanesByDigest.put(
                    Setting.LANES.digest(settings.toBuilder().lanes(lanes).build()), lanes);
        }
        for (Setting setting : Setting.values()) {
            digestByTag[setting.tag()] = setting.digest(settings);
            isKnownTag[setting.tag()] = true;
        }
    }

    /** Appends the digests to the datagram that has been begun. */
    void appendTo(Wire wire) {
        for (short tag = 0; tag < digestByTag.length; tag++) {
            if (isKnownTag[tag]) {
                out.wrap(wire.out(), wire.extend(ENTRY_BYTES)).tag(tag).digest(digestByTag[tag]);
            }
        }
    }

    /** Reads the open datagram's digests. Returns a bit for the tag of each setting that both nodes know, and that differs. */
    long readDifferences(Wire wire) {
        long differences = 0;
        for (; wire.restBytes() >= ENTRY_BYTES; wire.skip(ENTRY_BYTES)) {
            int tag = in.wrap(wire.in(), wire.restOffset(), ENTRY_BYTES, SettingDigestDecoder.SCHEMA_VERSION)
                    .tag();
            if (tag < digestByTag.length && isKnownTag[tag] && in.digest() != digestByTag[tag]) {
                differences |= 1L << tag;
            }
            peerLanes = tag == Setting.LANES.tag() ? lanesByDigest.get(in.digest()) : peerLanes;
        }
        return differences;
    }

    /** Those of the peer whose digests were read last. */
    int peerLanes() {
        return peerLanes;
    }
}
