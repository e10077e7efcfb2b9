package io.kestrel.service;

import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.log.Filter;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * Business logic that runs on the stream, such as a matching engine. A {@link ServiceRunner} runs any number of copies of it, and puts each of
 * its outputs in the stream once.
 *
 * <p>A service must be deterministic: its outputs and state may depend only on what its handlers are given. So it reads no clock, file or random
 * number, and does not iterate in an order that depends on identity hashes. One thread makes all the calls. A handler that throws stops every
 * copy at that input, and again at each restart, so treat a malformed message as data.
 */
public interface Service {
    /** Takes each message that passes {@link #inputs}, except the service's own outputs. The message is valid only during the call. */
    void onMessage(Message message, Context context);

    /** A gateway has opened, closed or fallen silent. For cancel-on-disconnect, cancel that client's orders in all three cases. */
    default void onEvent(Event event, Context context) {}

    /** A timer has fired. That happens just before the first message or event that is stamped at or after its time. */
    default void onTimer(long id, Context context) {}

    /** Writes the whole state for a snapshot. The library saves the timers itself. */
    void save(DataOutputStream out) throws IOException;

    /** Reads what {@link #save} wrote, into a new service. The version is the writer's, and is never above this one's. */
    void load(DataInputStream in, int version) throws IOException;

    /** Raise this when the snapshot's layout changes. */
    default int version() {
        return 1;
    }

    /** The messages that the service takes. Use it if other services write to the same stream. */
    default Filter inputs() {
        return Filter.ALL;
    }
}
