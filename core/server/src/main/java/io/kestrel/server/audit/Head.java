package io.kestrel.server.audit;

import io.kestrel.archive.Hash;
import io.kestrel.client.KestrelException;

/** What an auditor keeps: one hash that stands for every byte of the stream before a position. */
public record Head(long position, Hash hash) {
    /** Reads what {@link #toString} writes. */
    public static Head parse(String text) {
        if (!text.matches("\\d{1,18}:\\p{XDigit}{64}")) {
            throw new KestrelException(
                    "'" + text + "' is not a head; pass the POSITION:HASH that `kestrel verify` printed.");
        }
        int colon = text.indexOf(':');
        return new Head(Long.parseLong(text.substring(0, colon)), Hash.parse(text.substring(colon + 1)));
    }

    @Override
    public String toString() {
        return position + ":" + hash;
    }
}
