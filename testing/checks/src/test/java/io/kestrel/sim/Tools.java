package io.kestrel.sim;

import static io.kestrel.sim.world.World.MS;
import static io.kestrel.sim.world.World.SECOND;

import io.kestrel.client.Cluster;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.client.Settings;
import io.kestrel.client.Subscriber;
import io.kestrel.client.Via;
import io.kestrel.log.From;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Task;
import io.kestrel.transport.Grant;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Plain clients with no checker behind them, so that a run can go on to what a user would see. */
final class Tools {
    private Tools() {}

    static List<Machine> hosts(List<Member> members) {
        return members.stream().map(member -> member.machine).toList();
    }

    static Task task(Member member, String name) {
        return member.program().tasks().stream()
                .filter(t -> t.name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** The scrub of a large archive: it does not get to the place within the run. */
    static Plan withoutScrub(Plan p) {
        return withoutScrub(p, p.settings().catchUpPriority());
    }

    static Plan withoutScrub(Plan p, boolean catchUpPriority) {
        return withScrub(p, 0, catchUpPriority);
    }

    static Plan withScrub(Plan p, long bytesPerSecond, boolean catchUpPriority) {
        Settings s = p.settings();
        Settings t = s.toBuilder()
                .scrubBytesPerSecond(bytesPerSecond)
                .behindAfterNs(Settings.DEFAULT_BEHIND_AFTER_NS)
                .catchUpPriority(catchUpPriority)
                .keyBytesPerSecond(Map.of())
                .build();
        return new Plan(
                p.nodes(), p.relays(), p.retention(), t, p.networkLatencyNs(), p.diskLatencyNs(), p.interleaving());
    }

    /** Only this member's cluster file changes. */
    static void restartWithBudget(Venue venue, Member member, long segments, boolean expireBySize) {
        Cluster cluster = venue.cluster;
        Settings s = cluster.settings();
        Settings own = s.toBuilder()
                .diskBudgetBytes(segments * s.segmentBytes())
                .expireBySize(expireBySize)
                .keyBytesPerSecond(Map.of())
                .build();
        member.ownCluster = new Cluster(cluster.id(), cluster.nodes(), cluster.relays(), own);
        member.kill();
        member.start();
    }

    /** Publishes {@code count} messages, and keeps the acknowledged position of each. */
    static final class Pub extends Actor implements Publisher.Listener {
        final TreeMap<Long, String> acknowledged = new TreeMap<>();
        private final Connection connection;
        private final Publisher publisher;
        private final String label;
        private final int count;
        private final int padding;
        private int offered;

        Pub(Venue venue, int client, String label, int count, int padding) {
            super(venue, venue.clientHosts.get(1), "pub " + label);
            this.label = label;
            this.count = count;
            this.padding = padding;
            connection = new Connection(
                    program.host(),
                    network(),
                    venue.cluster,
                    venue.key(Grant.Role.PUBLISH, client, client),
                    new Connection.Options(Via.UDP, 5 * SECOND, OUTBOX_BYTES));
            venue.history.allowAnythingFrom(client);
            publisher = connection.publisher(client, this);
            program.run(this);
        }

        /** Set to false to open the client ID and hold the messages back. */
        boolean go = true;

        boolean isOpen() {
            return publisher.state() == Publisher.State.OPEN;
        }

        boolean isDone() {
            return acknowledged.size() == count;
        }

        @Override
        public int doWork() {
            while (go && offered < count) {
                byte[] bytes =
                        (label + "-" + publisher.nextSeq() + " ".repeat(padding)).getBytes(StandardCharsets.US_ASCII);
                if (publisher.offer(new UnsafeBuffer(bytes), 0, bytes.length) != Publisher.Offer.ACCEPTED) {
                    break;
                }
                offered++;
            }
            return connection.poll();
        }

        @Override
        public long patienceNs() {
            return Math.min(MS, connection.patienceNs());
        }

        @Override
        public void onSequenced(long seq, long position, boolean duplicate) {
            acknowledged.put(position, label + "-" + seq);
        }

        @Override
        public void onFailed(long seq, Failure failure) {}
    }

    /** Reads from the start, through one node's feed. */
    static final class Sub extends Actor {
        final TreeMap<Long, String> delivered = new TreeMap<>();
        final Subscriber subscriber;

        Sub(Venue venue, Member through) {
            super(venue, venue.clientHosts.get(2), "sub");
            subscriber = new Subscriber(
                    program.host(),
                    network(),
                    venue.cluster,
                    venue.key(Grant.Role.SUBSCRIBE, 0, 0),
                    From.START,
                    new Subscriber.Options(Via.UDP, List.of(venue.cluster.feedAddress(through.id))));
            program.run(this);
        }

        @Override
        public int doWork() {
            return subscriber.poll(
                    m -> delivered.put(m.position(), new String(m.bytes(), StandardCharsets.US_ASCII).strip()));
        }

        @Override
        public long patienceNs() {
            return subscriber.patienceNs();
        }
    }
}
