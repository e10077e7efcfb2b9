package io.kestrel.client;

/**
 * The messages of all gateways that have yet to get their outcomes, in the order of their deadlines. It is an intrusive, circular,
 * doubly linked list, so that a message can leave from the middle as it is settled. Otherwise one message that waited would keep
 * all later ones on the heap until its own timeout, with no credit to bound them.
 */
final class DeadlineQueue {
    /** A place in at most one queue. Both ends are null while it is in none. */
    static class Link {
        private Link earlier;
        private Link later;

        final void leaveQueue() {
            if (later != null) {
                earlier.later = later;
                later.earlier = earlier;
                earlier = null;
                later = null;
            }
        }
    }

    private final Link ends = new Link();

    DeadlineQueue() {
        ends.earlier = ends;
        ends.later = ends;
    }

    /** Takes the message unless it has been settled already. */
    void add(PendingMessage message) {
        if (!message.isSettled()) {
            Link link = message;
            link.earlier = ends.earlier;
            link.later = ends;
            ends.earlier.later = link;
            ends.earlier = link;
        }
    }

    /** Null if the queue is empty. */
    PendingMessage oldest() {
        return ends.later instanceof PendingMessage message ? message : null;
    }
}
