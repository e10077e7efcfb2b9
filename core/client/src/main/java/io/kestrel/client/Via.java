package io.kestrel.client;

/** How to reach a node or relay. */
public enum Via {
    /** Shared memory when it is on this host, and UDP otherwise. */
    AUTO,
    /**
     * Shared memory only: a publisher without it fails, and so does a live start. A subscriber's replay comes through it too if a node or relay is on
     * this host, and otherwise comes over UDP. So does all that follows, until a source on this host has what comes next: {@link Subscriber#via} tells.
     */
    SHM,
    UDP
}
