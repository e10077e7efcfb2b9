package io.kestrel.client;

/** How to reach a node or relay. */
public enum Via {
    /** Shared memory when it is on this host, and UDP otherwise. */
    AUTO,
    /** Shared memory only. A subscriber still replays the archive over UDP. */
    SHM,
    UDP
}
