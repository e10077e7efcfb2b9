package io.kestrel.client;

/** The stream does not contain what was read before a {@link Bookmark}. Unlike an outage, that does not pass. */
public final class UnmatchedBookmarkException extends KestrelException {
    private static final long serialVersionUID = 1;

    UnmatchedBookmarkException(long position) {
        super("The stream that the cluster serves does not contain what was read before position " + position
                + ": the cluster has been rolled back, or runs on old copies. Check `kestrel status`; if that is as"
                + " intended, rebuild from an earlier place. A filter must still pass the last message read.");
    }
}
