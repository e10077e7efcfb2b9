package io.kestrel.sim;

import io.kestrel.client.Connection;
import io.kestrel.client.feed.ExtractReceiver;
import io.kestrel.client.feed.Upstream;
import io.kestrel.log.Batch;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.Ranges;
import io.kestrel.log.Ring;
import io.kestrel.sim.check.Entry;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import java.util.List;
import java.util.stream.LongStream;

/**
 * A process whose key may read a set of topics, and is revoked while it reads. It looks at all that its sources send, below the
 * subscriber that would drop any surplus. Some claim a larger set than the key's, and must be sent nothing.
 */
final class LimitedReader extends Actor {
    private final Filter allowed;
    private final boolean cheats;
    private final long keyId;
    private final Upstream upstream;
    private final Ring ring;
    private final Batch batch = new Batch();
    private final long revokeAtNs;
    private Connection operator;
    private long position;

    private LimitedReader(Venue venue, Machine machine) {
        super(venue, machine, "limited reader");
        this.allowed = anySet(random);
        this.cheats = random.chance(0.2);
        this.keyId = random.nextLong();
        this.revokeAtNs = world.nowNs() + random.spread(10 * World.MS, World.SECOND);
        Key key = keyFor(venue, keyId, allowed.topics());
        Filter asked = cheats ? allowed.orTopics(0, Entry.TOPICS) : allowed;
        ReadLimit own = key.grant().readLimit();
        ReadLimit shown = new ReadLimit(own.firstTopic(), own.endTopic(), own.flags(), asked.topics());
        Key used = new Key(key.clusterId(), new Grant(keyId, Grant.Role.SUBSCRIBE, 0, 0, shown), key.write(), null);
        List<Long> feeds = venue.cluster.relays().isEmpty() || random.chance(0.5)
                ? venue.cluster.memberFeeds()
                : venue.cluster.relays();
        this.upstream = new Upstream(program.host(), network(), venue.cluster.settings(), used, feeds, false);
        this.ring = new Ring(program.host()
                .memory()
                .allocate(venue.cluster.settings().geometry().strideBytes()));
        this.position = venue.cluster.settings().geometry().segmentStart(Math.max(0, venue.chronicle.end() - 1));
        upstream.askOnlyFor(asked.withEvents());
        upstream.follow(ring, position, program.host().clock().nanoTime());
    }

    static Program start(Venue venue, Machine machine) {
        LimitedReader reader = new LimitedReader(venue, machine);
        reader.program.run(reader);
        return reader.program;
    }

    /** Some of the topics that are in use but never the first, and up to a few thousand others. */
    static Filter anySet(RandomStream random) {
        LongStream inUse = LongStream.range(1, Entry.TOPICS).filter(_ -> random.chance(0.5));
        LongStream others = LongStream.generate(() -> random.nextLong() >>> 1).limit(random.spread(1, 3000));
        return Filter.ofTopics(LongStream.concat(inUse, others).toArray());
    }

    static Key keyFor(Venue venue, long keyId, Ranges topics) {
        return venue.nodeKey.issue(new Grant(keyId, Grant.Role.SUBSCRIBE, 0, 0, ReadLimit.of(topics, false, keyId)));
    }

    @Override
    public int doWork() {
        if (operator == null && world.nowNs() >= revokeAtNs) {
            operator = connect(venue.nodeKey.issue(new Grant(random.nextLong(), Grant.Role.ADMIN, 0, 0)));
            var _ = operator.revoke(keyId).thenRun(() -> world.mark(Mark.LIMITED_KEY_REVOKED));
        }
        int work = upstream.poll(0, program.host().clock().nanoTime()) + (operator == null ? 0 : operator.poll());
        ExtractReceiver extracts = upstream.extracts();
        if (cheats && upstream.received() > position) {
            throw new Violation("%s was served though it asked for more than its key allows", program);
        }
        while ((position = extracts.nextBatch(position)) < extracts.wholeEnd() && extracts.hasBatchAt(ring, position)) {
            check(batch.wrap(ring.buffer(), ring.offset(position)));
            position = batch.end();
        }
        return work;
    }

    private void check(Batch sent) {
        venue.chronicle.claim(sent.end(), program);
        if (sent.position() > venue.chronicle.revokedAt(keyId)) {
            throw new Violation("%s was sent the batch at %d, after its key's revocation", program, sent.position());
        }
        while (sent.nextFrame()) {
            boolean isOwn = sent.isMessage() && allowed.passes(sent.client(), sent.topic());
            if (!isOwn && sent.type() != Frame.SKIPPED && sent.type() != Frame.TIME_EVENT) {
                throw new Violation(
                        "%s was sent the frame at %d, outside its key's set", program, sent.framePosition());
            }
        }
        world.mark(Mark.LIMITED_KEY_SERVED);
    }

    @Override
    public long patienceNs() {
        long patienceNs = Math.clamp(upstream.dueNs() - program.host().clock().nanoTime(), 0, 10 * World.MS);
        return operator == null ? patienceNs : Math.min(patienceNs, operator.patienceNs());
    }
}
