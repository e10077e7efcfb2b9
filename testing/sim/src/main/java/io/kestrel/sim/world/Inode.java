package io.kestrel.sim.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A file's bytes, both as they read now and as they are certain to read after a power loss. */
final class Inode {
    byte[] live;
    byte[] synced;
    /** Drawn when it is first asked for. */
    long id;

    boolean isUnwrittenCopy;

    private final List<Write> unsynced = new ArrayList<>();

    /** The same writes as some of those above, for copies that are to have them once this file has synced them. */
    private final List<Runnable> owedToCopies = new ArrayList<>();

    private record Write(int offset, byte[] bytes) {}

    Inode(byte[] content) {
        this.live = content;
        this.synced = content.clone();
    }

    void write(int offset, byte[] bytes) {
        Write write = new Write(offset, bytes);
        unsynced.add(write);
        live = apply(live, write, 0, bytes.length);
    }

    /** Zeros stand for what lies past the end. */
    byte[] read(int offset, int length) {
        return offset > live.length ? new byte[length] : Arrays.copyOfRange(live, offset, offset + length);
    }

    void sync() {
        unsynced.forEach(write -> synced = apply(synced, write, 0, write.bytes.length));
        unsynced.clear();
        owedToCopies.forEach(Runnable::run);
        owedToCopies.clear();
    }

    /** The copy gets the writes that are now unsynced, as they now are, if and when a sync of this file succeeds. */
    void passOnAtSync(Inode copy) {
        for (Write write : unsynced) {
            byte[] bytes = write.bytes.clone();
            owedToCopies.add(() -> {
                copy.write(write.offset, bytes);
                copy.sync();
            });
        }
    }

    /** Each unsynced write of each sector lands or does not. */
    void loseUnsynced(World world, RandomStream random) {
        if (unsynced.isEmpty()) {
            return;
        }
        double landing = random.oneOf(List.of(0.0, 0.5, 0.9, 1.0));
        for (Write write : unsynced) {
            for (int at = 0; at < write.bytes.length; at += Drive.SECTOR_BYTES) {
                if (random.chance(landing)) {
                    synced = apply(synced, write, at, Drive.SECTOR_BYTES);
                } else if (landing > 0) {
                    world.mark(Mark.WRITE_TORN);
                }
            }
        }
        unsynced.clear();
        owedToCopies.clear();
        live = synced.clone();
    }

    /** Every sector that is being written is left with neither its old bytes nor its new. */
    void garbleUnsynced(RandomStream random) {
        for (Write write : unsynced) {
            random.nextBytes(write.bytes);
        }
        owedToCopies.clear();
        sync();
        live = synced.clone();
    }

    /** In every version of the byte, so that the file reads the same whichever lands. */
    void flipBit(int offset, int bit) {
        flipBit(live, offset, bit);
        flipBit(synced, offset, bit);
        unsynced.forEach(write -> flipBit(write.bytes, offset - write.offset, bit));
    }

    /** Likewise in every version. What lies past the file's end is dropped. */
    void overwrite(int offset, byte[] bytes) {
        overwrite(live, offset, bytes);
        overwrite(synced, offset, bytes);
        unsynced.forEach(write -> overwrite(write.bytes, offset - write.offset, bytes));
    }

    /** Whether those bytes are here now, and will be after a power loss. */
    boolean holds(int offset, byte[] bytes) {
        int end = offset + bytes.length;
        return end <= Math.min(live.length, synced.length)
                && Arrays.equals(synced, offset, end, bytes, 0, bytes.length)
                && (unsynced.isEmpty() || Arrays.equals(live, offset, end, bytes, 0, bytes.length));
    }

    private static void overwrite(byte[] content, int offset, byte[] bytes) {
        int from = Math.max(0, offset);
        int to = Math.min(content.length, offset + bytes.length);
        if (from < to) {
            System.arraycopy(bytes, from - offset, content, from, to - from);
        }
    }

    private static void flipBit(byte[] content, int offset, int bit) {
        if (offset >= 0 && offset < content.length) {
            content[offset] ^= (byte) (1 << bit);
        }
    }

    private static byte[] apply(byte[] content, Write write, int from, int length) {
        int end = write.offset + from + length;
        byte[] grown = end > content.length ? Arrays.copyOf(content, end) : content;
        System.arraycopy(write.bytes, from, grown, write.offset + from, length);
        return grown;
    }
}
