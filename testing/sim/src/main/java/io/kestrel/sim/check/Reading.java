package io.kestrel.sim.check;

import io.kestrel.client.Event;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import java.util.Arrays;
import java.util.List;

/** Checks all that one subscriber is told. */
public final class Reading implements Subscriber.Handler {
    private final World world;
    private final Chronicle chronicle;
    private final From from;
    private final String name;
    private final Filter filter;
    /** How many messages were known to be committed when the subscriber was made. */
    private final int past;

    /** The index of the entry that must come next; negative until the start is known. */
    private int next = -1;

    /** Every event before this position has been delivered, or precedes the start. */
    private long eventsFrom;

    private boolean behind;

    public Reading(World world, Chronicle chronicle, From from, String name) {
        this(world, chronicle, from, Filter.ALL, name);
    }

    public Reading(World world, Chronicle chronicle, From from, Filter filter, String name) {
        this.filter = filter;
        this.world = world;
        this.chronicle = chronicle;
        this.from = from;
        this.name = name;
        this.past = chronicle.entries().size();
    }

    public boolean hasReachedTheEnd() {
        return next == chronicle.entries().size();
    }

    /** The subscriber says that it has delivered all that it was asked for before that position. */
    public void onPosition(long position) {
        chronicle.claim(position, this);
        if (next < 0) {
            start(position);
            eventsFrom = from.kind() == From.Kind.POSITION ? from.value() : position;
        }
        List<Entry> entries = chronicle.entries();
        while (next < entries.size() && !isWanted(entries.get(next))) {
            next++;
        }
        if (next < entries.size() && entries.get(next).position() < position) {
            throw new Violation("%s is at %d, and has skipped %s", this, position, entries.get(next));
        }
        Event due = dueEvent();
        if (due != null && due.position() < position) {
            throw new Violation("%s is at %d, and has skipped %s", this, position, due);
        }
    }

    @Override
    public void onEvent(Event event) {
        chronicle.claim(event.nextPosition(), this);
        onPosition(event.position());
        if (!event.equals(dueEvent())) {
            throw new Violation("%s got %s, which is not the %s that was due", this, event, dueEvent());
        }
        eventsFrom = event.nextPosition();
        world.mark(
                switch (event.kind()) {
                    case OPENED -> Mark.DELIVERED_OPENED;
                    case CLOSED -> Mark.DELIVERED_CLOSED;
                    case SILENT -> Mark.DELIVERED_SILENT;
                    case TIME -> Mark.DELIVERED_TIME;
                });
    }

    @Override
    public void onMessage(Message message) {
        chronicle.claim(message.nextPosition(), this);
        onPosition(message.position());
        Entry due = next < chronicle.entries().size() ? chronicle.entries().get(next++) : null;
        if (due == null
                || due.position() != message.position()
                || due.number() != message.number()
                || due.client() != message.client()
                || due.seq() != message.seq()
                || due.timeNs() != message.timeNs()
                || due.topic() != message.topic()
                || !Arrays.equals(due.bytes(), message.bytes())) {
            throw new Violation(
                    "%s got message %d:%d at %d, which is not the %s that was due",
                    this, message.client(), message.seq(), message.position(), due);
        }
        world.mark(Mark.DELIVERED);
    }

    @Override
    public void onFellBehind(long position) {
        turn(true, Mark.SUBSCRIBER_FELL_BEHIND);
    }

    @Override
    public void onCaughtUp(long position) {
        turn(false, Mark.SUBSCRIBER_CAUGHT_UP);
    }

    /**
     * Subscribers start only at places that exist, so the one reason to give up is a place that nodes may let go. That place has expired, unless a
     * node that the reader cannot use still keeps it, or its last copy is damaged; then it is missing, as docs/internals/archive.md says.
     */
    public void onError(KestrelException error, boolean located, long position, boolean mayBeMissing) {
        long needed = located ? position : chronicle.keptFrom();
        if (!located
                && from.kind() != From.Kind.LIVE
                && firstWanted() < chronicle.entries().size()) {
            needed = chronicle.entries().get(firstWanted()).position();
        }
        if (!located && from.kind() == From.Kind.POSITION) {
            needed = from.value();
        }
        boolean isLetGo = error.getMessage().contains("expired")
                || (mayBeMissing && error.getMessage().contains("is missing"));
        boolean isOwed = error.getMessage().contains("is missing")
                ? needed >= chronicle.keptFrom()
                : needed >= chronicle.owedFrom();
        if (!isLetGo || isOwed) {
            throw new Violation("%s needs position %d, and was told: %s", this, needed, error.getMessage());
        }
        world.mark(Mark.SUBSCRIBER_TOLD_EXPIRED);
    }

    /** Only a reader from the start, or from a time, may begin later than it asked, and only past what has expired. */
    private void start(long position) {
        int found = chronicle.firstEntry(entry -> entry.position() >= position);
        if (from.kind() == From.Kind.LIVE && found < past) {
            throw new Violation(
                    "%s starts at %d, before %s",
                    this, position, chronicle.entries().get(past - 1));
        }
        long owedFrom = chronicle.owedFrom();
        next = switch (from.kind()) {
            case LIVE -> found;
            case POSITION, NUMBER, SEQ -> firstWanted();
            case START, TIME ->
                Math.max(firstWanted(), Math.min(found, chronicle.firstEntry(e -> e.position() >= owedFrom)));
        };
    }

    private int firstWanted() {
        return switch (from.kind()) {
            case START, LIVE -> 0;
            case POSITION -> chronicle.firstEntry(entry -> entry.position() >= from.value());
            case SEQ -> throw new IllegalStateException("no simulated reader starts at a client's number");
            case NUMBER -> (int) from.value() - 1;
            case TIME -> chronicle.firstEntry(entry -> !isTooEarly(entry.timeNs()));
        };
    }

    private Event dueEvent() {
        Event due = filter.passesEvents() ? chronicle.events().firstFrom(eventsFrom) : null;
        while (due != null && isTooEarly(due.timeNs())) {
            due = chronicle.events().firstFrom(due.nextPosition());
        }
        return due;
    }

    private boolean isWanted(Entry entry) {
        return !isTooEarly(entry.timeNs()) && filter.passes(entry.client(), entry.topic());
    }

    private boolean isTooEarly(long timeNs) {
        return from.kind() == From.Kind.TIME && timeNs < from.value();
    }

    private void turn(boolean nowBehind, Mark mark) {
        if (behind == nowBehind) {
            throw new Violation("%s was told %s twice running", this, mark);
        }
        behind = nowBehind;
        world.mark(mark);
    }

    @Override
    public String toString() {
        return name + " from " + from.kind() + " " + from.value() + " of " + filter;
    }
}
