package io.kestrel.consensus;

import io.kestrel.log.Batch;
import io.kestrel.log.Frame;
import io.kestrel.log.Section;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/** The revocations that are in this log. Other threads learn of them through {@link RevokedKeys}. */
final class Revocations implements LogState {
    private final RevokedKeys published;
    private final LongArrayList keys = new LongArrayList();

    /** Of {@link #keys}, which go into every checkpoint, and from there to other nodes. */
    private long parity;

    /** By key, the positions of the revocations that a new leader might yet cut from the log. */
    private final Long2LongHashMap uncommitted = new Long2LongHashMap(-1);

    /** No position in {@link #uncommitted} is lower. */
    private long firstUncommitted = Long.MAX_VALUE;

    private long commit;

    Revocations(RevokedKeys published) {
        this.published = published;
    }

    int size() {
        return keys.size();
    }

    void add(long keyId, long position) {
        keys.addLong(keyId);
        parity ^= keyId;
        published.onLogged(keyId);
        if (position >= commit) {
            uncommitted.put(keyId, position);
            firstUncommitted = Math.min(firstUncommitted, position);
        } else {
            published.onCommitted(keyId);
        }
    }

    @Override
    public Section section() {
        return Section.REVOKED_KEYS;
    }

    @Override
    public void apply(Batch record) {
        if (record.type() == Frame.REVOCATION) {
            add(record.seq(), record.framePosition());
        }
    }

    @Override
    public void undo(Batch record) {
        if (record.type() == Frame.REVOCATION) {
            parity ^= keys.removeLong(record.seq()) ? record.seq() : 0;
            uncommitted.remove(record.seq());
            published.onDropped(record.seq());
        }
    }

    @Override
    public void onCommit(long position) {
        commit = position;
        if (commit > firstUncommitted) {
            long[] committed = uncommitted.keySet().stream()
                    .mapToLong(Long::longValue)
                    .filter(key -> uncommitted.get(key) < commit)
                    .toArray();
            Arrays.stream(committed).forEach(uncommitted::remove);
            published.onCommitted(committed);
            firstUncommitted = uncommitted.isEmpty() ? Long.MAX_VALUE : uncommitted.minValue();
        }
    }

    @Override
    public void clear() {
        published.onDropped(keys.toLongArray());
        keys.clear();
        parity = 0;
        uncommitted.clear();
        firstUncommitted = Long.MAX_VALUE;
    }

    @Override
    public int sectionBytes() {
        return keys.size() * Long.BYTES;
    }

    @Override
    public void writeSection(MutableDirectBuffer buffer, int offset) {
        long written = 0;
        for (int i = 0; i < keys.size(); i++) {
            buffer.putLong(offset + i * Long.BYTES, keys.getLong(i));
            written ^= keys.getLong(i);
        }
        if (written != parity) {
            throw ReplicatedState.changedInMemory("The list of revoked keys");
        }
    }

    @Override
    public void readSection(DirectBuffer buffer, int offset, int bytes) {
        for (int at = offset; at < offset + bytes; at += Long.BYTES) {
            keys.addLong(buffer.getLong(at));
            parity ^= buffer.getLong(at);
        }
        published.onLogged(keys.toLongArray());
        published.onCommitted(keys.toLongArray());
    }
}
