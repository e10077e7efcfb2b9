package io.kestrel.archive;

/** A keyed hash of the log's last segment as far as it is committed. It is mutable, as the {@link CommitRecord} writes a hundred each second. */
public final class TailHash {
    /** See {@link StrideMac#signEnd}. It is 0 if there is no hash. */
    long signedEnd;

    /** The hash covers the segment that holds the byte before this position, up to here. */
    long end;

    long value;

    void read(Fields in) {
        signedEnd = in.nextLong();
        end = in.nextLong();
        value = in.nextLong();
    }

    void write(Fields out) {
        out.putLong(signedEnd).putLong(end).putLong(value);
    }

    /** Returns whether that has changed anything. */
    boolean copyFrom(TailHash other) {
        boolean differs = signedEnd != other.signedEnd || end != other.end || value != other.value;
        signedEnd = other.signedEnd;
        end = other.end;
        value = other.value;
        return differs;
    }
}
