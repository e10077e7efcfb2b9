package io.kestrel.client;

/** How to reach a node or relay. */
public enum Via {
    /** Shared memory when it is on this host, and UDP otherwise. */
    AUTO,
    /** Shared memory only. A subscriber's replay is lent to it there too if its source is on this host, and otherwise comes over UDP. */
    SHM,
    UDP
}
