package io.kestrel.chaos.history;

import io.kestrel.client.Failure;
import io.kestrel.log.From;

/**
 * One line of a record. Times are those of the recording host's monotonic clock, which its processes share. A
 * publisher's number means something only within its file, and a file has one subscriber at a time.
 */
public sealed interface Event {
    long atNs();

    /** How a publisher uses its client ID. */
    enum Habit {
        /** It keeps the ID for the whole run, so it is owed progress. */
        STEADY,
        /** Others take the ID over, and fence it. */
        PASSING,
        TWIN
    }

    /**
     * @param expires whether the cluster drops old segments during the run
     * @param shared whether the stream may hold messages of clients that are not in this record
     */
    record Began(long atNs, long wallMs, long timeoutNs, boolean expires, boolean shared) implements Event {}

    /** By its settings, the cluster keeps a message until so many bytes follow it, or until it is so old. */
    record Keeps(long atNs, long bytes, long ageNs) implements Event {}

    /** Without it, the record was cut short. */
    record Ended(long atNs) implements Event {}

    record Opening(long atNs, int publisher, int client, Habit habit) implements Event {}

    record Opened(long atNs, int publisher, long lastSeq) implements Event {}

    /** An accepted offer. It is in the file before the message can have left the process. */
    record Offered(long atNs, int publisher, long seq, long digest) implements Event {}

    /** The stream's inputs call for this output of a service, whichever copy publishes it. */
    record OutputDue(long atNs, int client, long seq, long digest) implements Event {}

    record Acked(long atNs, int publisher, long seq, long position, boolean duplicate) implements Event {}

    record Failed(long atNs, int publisher, long seq, Failure failure) implements Event {}

    /** A node has opened a session with a twin's connection, as seen on its socket. */
    record Welcomed(long atNs, int publisher) implements Event {}

    /** A killed publisher has none. */
    record Closed(long atNs, int publisher, long pushedBack) implements Event {}

    record Subscribed(long atNs, From.Kind kind, long value, String source) implements Event {}

    record Located(long atNs) implements Event {}

    record Delivered(
            long atNs, long number, long position, long nextPosition, int client, long seq, long timeNs, long digest)
            implements Event {}

    /** The subscriber was live, and then stood still while far more was sequenced than any memory holds. */
    record Lapped(long atNs) implements Event {}

    /** The subscriber was live, and then stood still until its next message was far older than {@code behind_after}. */
    record Overdue(long atNs) implements Event {}

    record FellBehind(long atNs) implements Event {}

    record CaughtUp(long atNs) implements Event {}

    /** @param owed the position that it had to reach, or 0 */
    record Left(long atNs, long reached, long owed, String error) implements Event {}

    /** A leader that a majority confirmed, to an inquiry that began at {@code atNs}. */
    record Confirmed(long atNs, long answeredNs, int node, int epoch, long commit) implements Event {}

    /** What was done to the cluster, for the person who reads the record. */
    record Note(long atNs, String text) implements Event {}

    /** A majority was fit to serve from {@code atNs}, and each steady publisher had until {@code byNs} to be served. */
    record Demand(long atNs, long byNs, String circumstances) implements Event {}

    /** No majority was fit to serve. */
    record Outage(long atNs, long untilNs, String circumstances) implements Event {}

    /** What no client can see, such as a node that stopped by itself. */
    record Breach(long atNs, int promise, String text) implements Event {}

    /** One committed segment, as a node's disk held it after the run. */
    record Stored(long atNs, int node, long segment, long digest) implements Event {}
}
