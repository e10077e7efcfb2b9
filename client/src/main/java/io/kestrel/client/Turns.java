package io.kestrel.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * The parcels that could not be sent at once. Each gateway's stay in order, and gateways share the connection by bytes:
 * the one that has sent least goes next. One that had nothing waiting starts level with whichever went last.
 */
final class Turns {
    static final long GRACE_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Queue<Dispatch> ready = new PriorityQueue<>(Comparator.comparingLong(dispatch -> dispatch.turn));
    private final List<Dispatch> unready = new ArrayList<>();
    /** A caller that was held has only one message here, so its gateway would lose its turn while it fetched the next. */
    private final List<Dispatch> expected = new ArrayList<>();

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
    void beginRound(long nowNs) {
        expected.removeIf(dispatch -> dispatch.expectedUntilNs <= nowNs || !dispatch.backlog.isEmpty());
        unready.forEach(this::enter);
        unready.clear();
    }

    /** Keeps that gateway's turn for a moment, if it has nothing waiting. */
    void expect(Dispatch dispatch, long nowNs) {
        if (dispatch.backlog.isEmpty()) {
            dispatch.expectedUntilNs = nowNs + GRACE_NS;
            expected.add(dispatch);
        }
    }

    boolean keepsATurn() {
        return parcels > 0 && !expected.isEmpty();
    }

    /** Null if no gateway that is ready has any, or if the turn is kept for another. */
    Parcel next() {
        while (!ready.isEmpty() && !ready.peek().isReadyFor(ready.peek().backlog.element())) {
            unready.add(ready.remove());
        }
        Dispatch first = ready.peek();
        for (int i = 0; first != null && i < expected.size(); i++) {
            if (expected.get(i).turn < first.turn) {
                return null;
            }
        }
        return first == null ? null : first.backlog.element();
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
