package io.kestrel.soupbintcp;

import java.io.IOException;
import java.time.Duration;

/** What a session does once its user is known. A {@link KestrelException} ends the session, and the client is told. */
sealed interface Service permits PayloadService, FeedSession {
    /** The session's name in the Login Accepted packet. */
    String name();

    /** The sequence number of the first packet. */
    long first();

    /** Takes a Client Heartbeat, on the receiving thread. */
    default void onHeard() {}

    /** Takes the payload of an Unsequenced Data packet, on the receiving thread. It may wait for room. */
    void accept(byte[] payload) throws InterruptedException;

    /** Sends what is next, or nothing if nothing comes in time; on the sending thread. */
    void sendNext(Link link, Duration patience) throws IOException, InterruptedException;

    /** Whether something that the client sent has yet to be answered. */
    boolean owesAnswers();
}
