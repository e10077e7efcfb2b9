package io.kestrel.server.audit;

/** The first thing found wrong. It ends the audit. */
public final class Finding extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final long position;

    Finding(long position, String what) {
        super(what);
        this.position = position;
    }

    /** The start of the batch, stride or segment that is bad, whichever is the most exact that can be told. */
    public long position() {
        return position;
    }
}
