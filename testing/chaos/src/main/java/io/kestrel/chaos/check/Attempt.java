package io.kestrel.chaos.check;

import io.kestrel.chaos.history.Event;

/** One accepted offer, and what came of it. */
final class Attempt {
    final Tenure tenure;
    final Event.Offered offer;
    /** Acked or failed; null if the publisher was killed first. */
    Event outcome;

    Attempt(Tenure tenure, Event.Offered offer) {
        this.tenure = tenure;
        this.offer = offer;
    }

    Name name() {
        return new Name(tenure.opening.client(), offer.seq());
    }

    long ackedNs() {
        return outcome instanceof Event.Acked ? outcome.atNs() : Tenure.NEVER;
    }

    @Override
    public String toString() {
        return tenure.file + " client " + name().client() + " " + offer + " " + outcome;
    }
}
