package io.kestrel.service;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import org.agrona.DirectBuffer;

/** Compares the outputs that a copy works out with those that the stream has. */
final class OutputMatcher implements Subscriber.Handler {
    /** Worked out by this copy, and not yet seen in the stream. */
    final OutputQueue computed = new OutputQueue();
    /** Seen in the stream, and not yet worked out by this copy. */
    final OutputQueue observed = new OutputQueue();

    /** As {@link ServiceCopy#keepOutputsOfLostInputs}; 0 for no loss. */
    long acceptedHistoryStart;

    /** How many of the matched outputs answer lost inputs. Each raises the number of every output in {@link #computed}. */
    long kept;

    private final int client;
    private long matched;
    private long lastObserved;

    OutputMatcher(int client) {
        this.client = client;
    }

    void startAfter(long outputs) {
        matched = outputs;
        lastObserved = outputs;
    }

    /** The number of the last output that was read from the stream, or that precedes the snapshot. */
    long lastObserved() {
        return lastObserved;
    }

    /** For when the stream has had that output, and the one after {@link #lastObserved} can never be read. */
    KestrelException outputsAreGone(long throughSeq) {
        return new KestrelException(
                "Service " + client + " cannot compare its outputs " + (lastObserved + 1) + " to " + throughSeq
                        + ", which have expired, or precede its first position; give this copy a newer snapshot, or give a new service an unused client ID.");
    }

    /** How many outputs are known to be in the stream, with the bytes that this copy worked out. */
    long matched() {
        return matched;
    }

    @Override
    public void onMessage(Message message) {
        if (message.seq() > lastObserved + 1) {
            throw outputsAreGone(message.seq() - 1);
        }
        lastObserved = message.seq();
        DirectBuffer bytes = message.buffer();
        if (observed.isEmpty() && computed.startsWith(message.topic(), bytes, message.offset(), message.length())) {
            computed.removeFirst();
            matched++;
        } else {
            observed.add(message.topic(), message.position(), bytes, message.offset(), message.length(), 0);
        }
    }

    /**
     * @param handledEnd every input before this position has been handled
     * @param historyStart where the inputs go on after their latest loss, or 0
     * @throws DivergenceException if the two differ
     * @throws KestrelException if the stream has an output of an input that was lost, unless that loss was accepted
     */
    void match(long handledEnd, long historyStart) {
        for (; !observed.isEmpty(); matched++) {
            long first = observed.head();
            if (computed.startsWith(
                    observed.topic(first), observed.buffer, observed.offset(first), observed.length(first))) {
                computed.removeFirst();
            } else {
                long input = Output.inputPositionIn(observed.trailer(first));
                if (computed.isEmpty() && input >= handledEnd) {
                    return;
                }
                requireAcceptedLoss(
                        input, computed.isEmpty() ? handledEnd : computed.position(computed.head()), historyStart);
                kept++;
            }
            observed.removeFirst();
        }
    }

    /** The stream's next output answers that input, and this copy's next answers none before {@code ownInput}. */
    private void requireAcceptedLoss(long input, long ownInput, long historyStart) {
        if (input >= historyStart || ownInput < historyStart) {
            throw new DivergenceException(
                    client, matched + 1, Math.min(input, ownInput), observed.position(observed.head()));
        }
        if (historyStart != acceptedHistoryStart) {
            throw new KestrelException(
                    "Service " + client + " cannot go on, as its outputs from number " + (matched + 1)
                            + " answer inputs that were lost, from position " + input
                            + "; restore the outputs from a backup that"
                            + " began before the inputs' did, or reconcile them and give every copy keepOutputsOfLostInputs("
                            + historyStart + "L).");
        }
    }
}
