package io.kestrel.sim;

import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminClient;
import io.kestrel.client.status.StatusClient;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.RandomStream;
import io.kestrel.sim.world.Violation;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Key;
import io.kestrel.transport.Roots;
import io.kestrel.transport.Secret;

/**
 * In some runs an operator keeps changing a gateway's cap, and reads it back. Those runs are also in the middle of a change of the nodes' key:
 * each start of a node draws the file from before the switch or the one from after it.
 */
final class KeyChanges {
    /** The property sim.keyChanges sets another share, such as 1 to search for bugs in these changes alone. See journal/changing-keys.md. */
    private static final double SHARE_OF_RUNS = Double.parseDouble(System.getProperty("sim.keyChanges", "0.1"));

    private final Venue venue;
    private final RandomStream random;
    private final Secret nextRoot;
    private final boolean hasTwoRoots;
    private boolean isActive;
    private Request request;
    private long cappedKeyId;
    private int cap;

    KeyChanges(Venue venue, boolean isAllowed) {
        this.venue = venue;
        this.random = venue.world.stream("key changes");
        this.nextRoot = Secret.random(random);
        this.hasTwoRoots = isAllowed && random.chance(SHARE_OF_RUNS);
    }

    Key keyForNextStart() {
        Secret root = venue.nodeKey.root();
        return hasTwoRoots
                ? venue.nodeKey.with(
                        random.nextBoolean() ? new Roots(root, nextRoot, null) : new Roots(nextRoot, null, root))
                : venue.nodeKey;
    }

    /** The first gateway's key is the one that is capped. */
    void onGateway(Key key) {
        cappedKeyId = cappedKeyId == 0 ? key.grant().keyId() : cappedKeyId;
    }

    void start() {
        isActive = hasTwoRoots;
        askForNext();
    }

    void stop() {
        isActive = false;
        if (request != null) {
            request.program.kill();
        }
    }

    private void askForNext() {
        if (!isActive) {
            return;
        }
        if (request == null || !request.isAlive()) {
            boolean onlyReads = request != null && request.client.isDone() && random.nextBoolean();
            cap = onlyReads ? cap : random.chance(0.3) ? 0 : (int) random.spread(1_000_000, 100_000_000);
            request = new Request(onlyReads ? AdminChange.nothing(cappedKeyId) : AdminChange.cap(cappedKeyId, cap));
            request.program.run(request);
        }
        venue.world.after(random.spread(World.MS, 100 * World.MS), this::askForNext);
    }

    /** One run of {@code kestrel key cap}. */
    private final class Request extends Actor {
        final AdminClient client;

        Request(AdminChange change) {
            super(KeyChanges.this.venue, KeyChanges.this.venue.clientHosts.getFirst(), "cap command");
            this.client = new AdminClient(program.host(), network(), venue.cluster, venue.nodeKey.asClient(), change);
        }

        @Override
        public int doWork() {
            int work = client.poll();
            if (client.isDone()) {
                int told = client.ruling().orElseThrow().cap();
                if (told != cap) {
                    throw new Violation("%s was told of a cap of %d, but it was last set to %d", program, told, cap);
                }
                world.mark(Mark.KEY_CAPPED);
                program.kill();
            }
            return work;
        }

        @Override
        public long patienceNs() {
            return StatusClient.PATIENCE_NS;
        }
    }
}
