package io.kestrel.client;

/** What a {@link Subscription} returns: a message, or an event if its filter asks for those. */
public sealed interface StreamEntry permits Delivery, Event {
    long position();

    /** Where a subscriber that has handled this entry resumes. */
    long nextPosition();

    /** When the leader sequenced it, in nanoseconds since 1970. It never goes back along the stream. */
    long timeNs();
}
