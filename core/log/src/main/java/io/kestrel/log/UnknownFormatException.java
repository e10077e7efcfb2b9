package io.kestrel.log;

/** The log holds something mandatory that only a later release can read. The bytes are intact, so this is never damage. */
public final class UnknownFormatException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownFormatException(String what, long position) {
        this("The log has " + what + " at position " + position
                + ", which this release of Kestrel cannot read; upgrade this program to the release that wrote it.");
    }

    UnknownFormatException(String message) {
        super(message);
    }
}
