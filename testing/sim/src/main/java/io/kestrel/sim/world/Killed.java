package io.kestrel.sim.world;

/** Unwinds a worker whose process died while it was inside a call to its disk or to the store. */
final class Killed extends Error {
    private static final long serialVersionUID = 1;

    Killed() {
        super(null, null, false, false);
    }
}
