package io.kestrel.transport;

import io.kestrel.transport.wire.MessageHeaderEncoder;

/** The wire versions that a program speaks, from the oldest to the newest. Two programs work together if their ranges overlap. */
public record VersionRange(int oldest, int newest) {
    /** The first version whose header carries a range. Each earlier version talks only to itself. */
    public static final int FIRST_WITH_RANGE = 7;

    /** What this build speaks. */
    public static final VersionRange CURRENT = new VersionRange(7, MessageHeaderEncoder.SCHEMA_VERSION);

    @Override
    public String toString() {
        return oldest == newest ? "wire version " + newest : "wire versions " + oldest + " to " + newest;
    }
}
