package io.kestrel.service;

import io.kestrel.client.Subscriber;

/** Notices a loss that is accepted while a copy reads. A subscriber that held nothing of the lost part goes on, and a twin that opens afterwards is never told. */
final class LossWatch {
    private static final long UNKNOWN = -1;

    private long firstHistoryStart = UNKNOWN;

    /** Call it after each poll, always with the same subscriber. */
    boolean hasSeenLoss(Subscriber subscriber) {
        if (firstHistoryStart == UNKNOWN && subscriber.isLocated()) {
            firstHistoryStart = subscriber.historyStart();
        }
        return firstHistoryStart != UNKNOWN && subscriber.historyStart() != firstHistoryStart;
    }
}
