package io.kestrel.chaos.check;

import io.kestrel.chaos.history.Event;
import io.kestrel.chaos.history.Event.Delivered;
import java.util.concurrent.TimeUnit;

/** Checks that whatever was called expired, or was passed over, was due to expire by the cluster's settings. */
final class Expiring {
    /** Timestamps come from the nodes' wall clocks, which may differ from this host's. */
    private static final long CLOCKS_DIFFER_NS = TimeUnit.SECONDS.toNanos(5);

    private final Verdict verdict;
    private final Canon canon;
    private final Publishing publishing;

    private Event.Began run;
    /** A record of release 0.3.0 does not say, and so excuses everything. */
    private Event.Keeps keeps = new Event.Keeps(0, 0, 0);

    Expiring(Verdict verdict, Canon canon, Publishing publishing) {
        this.verdict = verdict;
        this.canon = canon;
        this.publishing = publishing;
    }

    void add(Event.Began began) {
        run = began;
    }

    void add(Event.Keeps settings) {
        keeps = settings;
    }

    /** By that time, somebody was told that the message had expired, or was started after it. */
    void requireDue(Delivered message, long atNs, Object witness) {
        long wallNs = TimeUnit.MILLISECONDS.toNanos(run.wallMs()) + atNs - run.atNs();
        boolean isOld = wallNs - message.timeNs() + CLOCKS_DIFFER_NS >= keeps.ageNs();
        boolean isBeyondBudget = endAtMost(atNs) - message.position() >= keeps.bytes();
        verdict.count("expiries checked", 1);
        verdict.require(
                !run.expires() || isOld || isBeyondBudget, 2, "only what is due expires", witness, message, keeps);
    }

    /** The stream did not reach a message before that was offered. */
    private long endAtMost(long atNs) {
        Delivered later = canon.first(message -> publishing.firstOfferedNs(message) > atNs);
        if (later != null) {
            return later.position();
        }
        return run.shared() ? Long.MAX_VALUE : canon.messages().getLast().nextPosition();
    }
}
