package io.kestrel.sim;

import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.sim.check.Entry;
import io.kestrel.sim.check.Reading;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** A process that subscribes, alone or as a group. */
abstract class Reader extends Actor {
    private final List<Long> namedFeeds;

    Reader(Venue venue, Machine machine, Subscriber.Options options) {
        super(venue, machine, "reader");
        this.namedFeeds = options.feeds();
    }

    static Reader start(Venue venue, Machine machine, From from, Subscriber.Options options) {
        return new LoneReader(venue, machine, from, options).run(options);
    }

    final Reader run(Subscriber.Options options) {
        world.note("%s starts with %s", this, options);
        program.run(this);
        venue.readers.add(this);
        return this;
    }

    /** A reader of one range of topics is given a key that may read nothing else. */
    final Key keyFor(Filter filter) {
        Key key = venue.key(Grant.Role.SUBSCRIBE, 0, 0);
        if (!filter.passesEvents()
                && filter.topics().count() > 0
                && filter.clients().count() == 0) {
            boolean isWider = filter.topics().count() > 1 && key.grant().keyId() % 2 == 0;
            Filter readable = isWider ? filter.orTopic(0) : filter;
            key = LimitedReader.keyFor(venue, key.grant().keyId(), readable.topics());
        }
        return key;
    }

    /** On any host, from any kind of place, by any route. */
    static Reader startAnywhere(Venue venue) {
        RandomStream random = venue.world.stream("start of a reader");
        List<From> places = places(venue, random);
        long oneFeed = venue.cluster.feedAddress(random.oneOf(venue.members).id);
        Subscriber.Options options = new Subscriber.Options(
                random.chance(0.7) ? Via.AUTO : Via.UDP, random.chance(0.2) ? List.of(oneFeed) : List.of());
        Machine host = venue.anyHost(random);
        From from = random.oneOf(places);
        options = options.with(anyFilter(venue));
        RandomStream picking = venue.world.stream("reader of a relay's index");
        if (venue.relays.length > 0 && picking.chance(0.3)) {
            host = venue.clientHosts.getFirst();
            // With a client ID in its filter it gets a key that may use shared memory.
            options = new Subscriber.Options(Via.AUTO, venue.cluster.relays().subList(0, 1))
                    .with(Filter.topic(picking.nextInt(Entry.TOPICS)).orClient(picking.nextInt(100)));
        }
        return venue.world.stream("whether a reader is a group").chance(0.3)
                ? new ReaderGroup(venue, host, from, options).run(options)
                : start(venue, host, from, options);
    }

    static List<From> places(Venue venue, RandomStream random) {
        List<From> places = new ArrayList<>(List.of(From.START, From.LIVE, From.LIVE));
        if (!venue.chronicle.entries().isEmpty()) {
            Entry entry =
                    random.chance(0.3) ? venue.chronicle.entries().getLast() : random.oneOf(venue.chronicle.entries());
            places.add(From.position(entry.position()));
            places.add(From.position(entry.end()));
            places.add(From.number(entry.number()));
            places.add(From.time(Instant.EPOCH.plusNanos(entry.timeNs() - random.nextInt(2))));
        }
        return places;
    }

    /** A few on one host that has a node or relay, from different places in the past, so that they share sweeps. */
    static List<Reader> startLateCrowd(Venue venue) {
        RandomStream random = venue.world.stream("late crowd");
        List<Entry> entries = venue.chronicle.entries();
        Machine host = venue.relays.length > 0 && random.chance(0.5)
                ? venue.clientHosts.getFirst()
                : random.oneOf(venue.members).machine;
        List<Reader> crowd = new ArrayList<>();
        for (int left = entries.isEmpty() ? 0 : 2 + random.nextInt(3); left > 0; left--) {
            Subscriber.Options options = new Subscriber.Options(random.chance(0.7) ? Via.AUTO : Via.UDP, List.of());
            From from = From.position(
                    entries.get(random.nextInt(1 + entries.size() / 2)).position());
            crowd.add(start(venue, host, from, options.with(anyFilter(venue))));
        }
        return crowd;
    }

    static Filter anyFilter(Venue venue) {
        RandomStream random = venue.world.stream("filter of a reader");
        Filter byTopic = Filter.topic(random.nextInt(Entry.TOPICS));
        Filter filter = random.chance(0.6)
                ? Filter.ALL
                : random.oneOf(List.of(
                        byTopic,
                        Filter.client(random.nextInt(6)),
                        byTopic.orTopics(2, 4).orClient(0),
                        Filter.NONE));
        RandomStream sets = venue.world.stream("set of a reader");
        filter = !filter.passesAllMessages() && sets.chance(0.5) ? LimitedReader.anySet(sets) : filter;
        return random.chance(0.5) ? filter.withEvents() : filter;
    }

    /** Through that node's feed alone, from the last message at or before that position. */
    static Reader startOn(Venue venue, Member member, long position) {
        From from = venue.chronicle.entries().reversed().stream()
                .filter(entry -> entry.position() <= position)
                .findFirst()
                .map(entry -> From.position(entry.position()))
                .orElse(From.START);
        List<Long> feed = List.of(venue.cluster.feedAddress(member.id));
        RandomStream random = venue.world.stream("start of a reader of " + member);
        return start(venue, venue.anyHost(random), from, new Subscriber.Options(Via.UDP, feed));
    }

    /** Whether its only node has left, and it has been told that it has no source. */
    boolean knowsThatItIsStranded() {
        return isKeptToRemovedNode() && lacksSource();
    }

    /** Whether its only source is a node that has left the cluster, even one whose host has been vacated since. */
    private boolean isKeptToRemovedNode() {
        return namedFeeds.size() == 1 && venue.isOfRemovedNode(namedFeeds.getFirst());
    }

    private boolean isKeptTo(Member member) {
        return namedFeeds.size() == 1 && venue.memberAt(namedFeeds.getFirst()) == member;
    }

    /** Whether its one node has let go of a part of the stream that a running voter, or a standby with a greater budget, still keeps. */
    private boolean isTiedToANodeThatKeepsLess() {
        List<Member> running = venue.members.stream()
                .filter(member -> member.isRunning() && member.state() != null)
                .toList();
        long keptFrom = running.stream()
                .filter(member -> venue.lists.committed().isVoter(member.id) || venue.budgets.keepsMore(member))
                .mapToLong(member -> member.state().oldest())
                .reduce(Long.MAX_VALUE, Math::min);
        return !venue.plan.settings().cold().exists()
                && running.stream()
                        .anyMatch(member -> isKeptTo(member) && member.state().oldest() > keptFrom);
    }

    /** Fails the run unless that reader was right to give up. */
    final void checkError(KestrelException error, Reading check, boolean isLocated, long position) {
        if (!isKeptToRemovedNode() || !error.getMessage().contains("has left the cluster")) {
            check.onError(
                    error,
                    isLocated,
                    position,
                    isTiedToANodeThatKeepsLess() || venue.members.stream().anyMatch(Member::mayHaveLostALastCopy));
        }
    }

    /** How a lone subscriber is reading. */
    Via via() {
        return Via.AUTO;
    }

    abstract boolean lacksSource();

    /** Negative until it has found its place. */
    abstract long position();

    abstract boolean isFinished();
}
