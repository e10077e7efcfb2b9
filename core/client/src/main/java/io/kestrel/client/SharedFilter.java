package io.kestrel.client;

import io.kestrel.log.Filter;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;

/** What a {@link GroupReader} asks its source for. That passes all that its members want, and seldom much more. */
final class SharedFilter {
    /** Narrowing a filter only saves bytes, and takes a second session for a while. */
    private static final long NARROWING_GAP_NS = TimeUnit.SECONDS.toNanos(5);

    private final SubscriberSources sources;
    private final UnaryOperator<Filter> readable;

    private boolean mayBeTooWide;
    private long narrowingDueNs = Long.MIN_VALUE;

    /** @param readable narrows a filter to what the group's key may read */
    SharedFilter(SubscriberSources sources, UnaryOperator<Filter> readable, List<GroupMember> members) {
        this.sources = sources;
        this.readable = readable;
        askForOnly(members);
    }

    void onMemberLeft() {
        mayBeTooWide = true;
    }

    /** Whether its source sends all that the other reader's members want. */
    boolean includes(SharedFilter other) {
        return sources.keepsSupplying(other.sources.wanted());
    }

    /** Asks its source for that too, and returns whether it already {@link #includes} it. */
    boolean widenFor(SharedFilter other, long nowNs) {
        if (!SubscriberSources.covers(sources.wanted(), other.sources.wanted())) {
            askFor(List.of(sources.wanted(), other.sources.wanted()));
            // The other's members may leave before they have come.
            mayBeTooWide = true;
            narrowingDueNs = nowNs + NARROWING_GAP_NS;
        }
        return includes(other);
    }

    boolean isDueForNarrowing(long nowNs) {
        return mayBeTooWide && nowNs >= narrowingDueNs;
    }

    void narrowTo(List<GroupMember> members, long nowNs) {
        askForOnly(members);
        mayBeTooWide = false;
        narrowingDueNs = nowNs + NARROWING_GAP_NS;
    }

    private void askForOnly(List<GroupMember> members) {
        askFor(members.stream().map(member -> member.filter).toList());
    }

    private void askFor(List<Filter> filters) {
        sources.askFor(readable.apply(Filter.covering(filters)));
    }
}
