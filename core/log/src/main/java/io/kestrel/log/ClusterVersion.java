package io.kestrel.log;

/**
 * The cluster's version is the wire version that every member must speak, and so says which mandatory records the log may hold.
 * A new log's first checkpoint states it, and only a {@link Frame#CLUSTER_VERSION} raises it. Until then, any node may go back to the
 * earlier release.
 */
public final class ClusterVersion {
    /** The version of a log that states none. */
    public static final int FIRST = 7;

    /** The version of release 0.4.0. Whatever is mandatory and new in that release is used only from this version. */
    public static final int RELEASE_0_4 = 10;

    /** The newest that this build can follow. It equals the version in wire.xml. */
    public static final int NEWEST = 10;

    private ClusterVersion() {}

    /** The version that the batch's current frame states, or 0 if it is neither a checkpoint nor a raise. */
    public static long statedBy(Batch frame) {
        if (frame.type() != Frame.CHECKPOINT) {
            return frame.type() == Frame.CLUSTER_VERSION ? frame.seq() : 0;
        }
        int body = Checkpoint.version(frame) == Checkpoint.FIRST_VERSION ? -1 : Section.CLUSTER_VERSION.find(frame);
        return body < 0 ? FIRST : frame.buffer().getInt(body);
    }

    static void requireReadable(long version) {
        if (version > NEWEST) {
            throw new UnknownFormatException("The cluster's version has been raised to " + version
                    + ", and this release of Kestrel has version " + NEWEST + "; upgrade this program.");
        }
    }
}
