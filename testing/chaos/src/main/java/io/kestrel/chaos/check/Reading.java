package io.kestrel.chaos.check;

import io.kestrel.chaos.history.Event;
import io.kestrel.chaos.history.Event.Delivered;
import io.kestrel.log.From;

/** Holds one subscriber's deliveries against the stream. They agree in content already, by {@link Canon#add}. */
final class Reading {
    private final Verdict verdict;
    private final String file;
    private final Event.Subscribed start;
    private long locatedNs = Long.MAX_VALUE;
    private Delivered first;
    private Delivered last;
    private long deliveries;
    private boolean behind;
    private boolean owedWarning;
    private boolean overdue;
    private Event.Left left;

    Reading(Verdict verdict, String file, Event.Subscribed start) {
        this.verdict = verdict;
        this.file = file;
        this.start = start;
    }

    void add(Event event) {
        switch (event) {
            case Event.Located located -> locatedNs = located.atNs();
            case Delivered message -> {
                boolean inTurn = last == null || message.number() == last.number() + 1;
                verdict.require(inTurn, 2, "no gap, duplicate or reordering", this, last, message);
                verdict.require(!overdue, 4, "a subscriber is told before it gets a stale message", this, message);
                overdue = false;
                first = first == null ? message : first;
                last = message;
                deliveries++;
            }
            case Event.Lapped _ -> owedWarning = !behind;
            case Event.Overdue _ -> overdue = !behind;
            case Event.FellBehind _ -> {
                verdict.require(!behind, 4, "a subscriber is told once each time that it falls behind", this);
                overdue = false;
                verdict.count("subscribers told that they fell behind", 1);
                behind = true;
                owedWarning = false;
            }
            case Event.CaughtUp _ -> {
                verdict.require(behind, 4, "only a subscriber that fell behind catches up", this);
                behind = false;
            }
            case Event.Left end -> left = end;
            default -> throw new IllegalArgumentException(event.toString());
        }
    }

    void check(Canon canon, Publishing publishing, Event.Began run, Expiring expiring) {
        verdict.count("subscribers", 1);
        verdict.count("deliveries", deliveries);
        verdict.require(!owedWarning, 4, "a subscriber that falls behind is told", this);
        if (first != null) {
            checkStart(canon, publishing, run, expiring);
        }
        if (left == null) {
            return;
        }
        if (run.expires() && left.error().contains("expired")) {
            Delivered needed = firstNeeded(canon);
            if (needed != null) {
                expiring.requireDue(needed, left.atNs(), this);
            }
            if (left.owed() == 0) {
                return;
            }
        }
        verdict.require(left.error().isEmpty(), 2, "a place in the stream can be read", this, left);
        verdict.require(left.reached() >= left.owed(), 2, "a subscriber reaches the end", this, left);
        Delivered next = last == null ? null : canon.first(message -> message.number() > last.number());
        boolean skipped = last == null ? left.owed() > 0 : next != null && next.position() < left.reached();
        verdict.require(!skipped, 2, "a subscriber gets all that it passes", this, last, left);
    }

    /** A message that must have expired if its place has; null if the record does not show. */
    private Delivered firstNeeded(Canon canon) {
        return last != null
                ? last
                : switch (start.kind()) {
                    case POSITION -> canon.first(message -> message.nextPosition() >= start.value());
                    case NUMBER -> canon.first(message -> message.number() >= start.value());
                    case START, TIME, LIVE, SEQ -> null;
                };
    }

    private void checkStart(Canon canon, Publishing publishing, Event.Began run, Expiring expiring) {
        Delivered before = canon.first(message -> message.number() >= first.number() - 1);
        boolean noneBefore = before.number() == first.number();
        boolean right = switch (start.kind()) {
            case START -> first.number() == 1 || run.expires();
            case LIVE -> noneBefore || publishing.firstOfferedNs(before) < locatedNs;
            case POSITION -> first.position() >= start.value() && (noneBefore || before.position() < start.value());
            case TIME ->
                first.timeNs() >= start.value() && (noneBefore || before.timeNs() < start.value() || run.expires());
            case NUMBER -> first.number() == start.value();
            case SEQ -> throw new IllegalStateException("no subscriber of a trial starts at a client's number");
        };
        verdict.require(right, 2, "a subscriber starts where it asked to", this, before, first);
        boolean hasPassedOver =
                start.kind() == From.Kind.START || (start.kind() == From.Kind.TIME && before.timeNs() >= start.value());
        if (hasPassedOver && !noneBefore) {
            expiring.requireDue(before, first.atNs(), this);
        }
    }

    @Override
    public String toString() {
        return file + " " + start;
    }
}
