package io.kestrel.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * The parcels that could not be sent at once. Each gateway's stay in order, and gateways share the connection by bytes:
 * the one that has sent least goes next. One that had nothing waiting starts level with whichever went last.
 */
final class Turns {
    private final Queue<Dispatch> ready = new PriorityQueue<>(Comparator.comparingLong(dispatch -> dispatch.turn));
    private final List<Dispatch> unready = new ArrayList<>();
    private long lastTurn;
    private int parcels;

    int parcels() {
        return parcels;
    }

    void add(Parcel parcel) {
        if (parcel.dispatch.backlog.isEmpty()) {
            enter(parcel.dispatch);
        }
        parcel.dispatch.backlog.add(parcel);
        parcels++;
    }

    /** Takes back the gateways that were passed over. */
    void beginRound() {
        unready.forEach(this::enter);
        unready.clear();
    }

    /** Null if no gateway that is ready has any. */
    Parcel next() {
        while (!ready.isEmpty() && !ready.peek().isReadyFor(ready.peek().backlog.element())) {
            unready.add(ready.remove());
        }
        return ready.isEmpty() ? null : ready.peek().backlog.element();
    }

    /** Only a parcel that was sent has used its gateway's turn. */
    void remove(Parcel parcel) {
        Dispatch dispatch = parcel.dispatch;
        dispatch.backlog.remove(parcel);
        parcels--;
        if (!parcel.isSent && !dispatch.backlog.isEmpty()) {
            return;
        }
        if (!ready.remove(dispatch)) {
            unready.remove(dispatch);
        }
        if (parcel.isSent) {
            lastTurn = dispatch.turn;
            dispatch.turn += parcel.weightBytes;
        }
        if (!dispatch.backlog.isEmpty()) {
            ready.add(dispatch);
        }
    }

    private void enter(Dispatch dispatch) {
        dispatch.turn = Math.max(dispatch.turn, lastTurn);
        ready.add(dispatch);
    }
}
