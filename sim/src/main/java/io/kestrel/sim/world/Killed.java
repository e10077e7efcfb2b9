package io.kestrel.sim.world;

/** Unwinds a worker whose process died while it was inside a disk call. */
final class Killed extends Error {
    private static final long serialVersionUID = 1;

    Killed() {
        super(null, null, false, false);
    }
}
