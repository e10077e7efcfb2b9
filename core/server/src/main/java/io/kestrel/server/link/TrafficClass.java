package io.kestrel.server.link;

/** The traffic that waits for the link, most urgent first. Votes, replication and answers outrank it all, and never wait. */
public enum TrafficClass {
    /** A voter's copy of what it has missed. */
    CATCH_UP,
    /** Relays, and subscribers that are level with the stream. */
    LIVE,
    /** The same in their first second. They start slowly, as the link may have no room for them. Also a relay's sweep, which many wait for. */
    JOINING,
    /** Subscribers that trail, and uploads to the cold store. */
    BULK
}
