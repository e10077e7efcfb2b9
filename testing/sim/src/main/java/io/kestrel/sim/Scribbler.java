package io.kestrel.sim;

import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import io.kestrel.sim.world.Machine;
import io.kestrel.sim.world.Mark;
import io.kestrel.sim.world.Program;
import io.kestrel.sim.world.World;
import io.kestrel.transport.Grant;
import org.agrona.concurrent.UnsafeBuffer;

/** A publisher that writes rubbish over its own shared memory. It may come to any harm, and nobody else to any. */
final class Scribbler extends Actor implements Publisher.Listener {
    private static final int CLIENT = 999;
    private static final int COUNTER_BYTES = 128;
    private static final int COUNTERS = 4;

    private final Connection connection;
    private final Publisher publisher;
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[40]);

    private Scribbler(Venue venue, Machine machine) {
        super(venue, machine, "scribbler");
        this.connection = connect(venue.key(Grant.Role.PUBLISH, CLIENT, CLIENT));
        this.publisher = connection.publisher(CLIENT, this);
    }

    static Program start(Venue venue, Machine machine) {
        Scribbler scribbler = new Scribbler(venue, machine);
        venue.history.allowAnythingFrom(CLIENT);
        scribbler.program.mayDieOf(failure -> failure instanceof RuntimeException);
        scribbler.program.run(scribbler);
        return scribbler.program;
    }

    @Override
    public int doWork() {
        publisher.offer(payload, 0, payload.capacity());
        connection.poll();
        if (publisher.lastSequenced() > 0 && random.chance(0.1)) {
            program.regions().forEach(this::scribble);
        }
        return 0;
    }

    @Override
    public long patienceNs() {
        return World.MS;
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {}

    @Override
    public void onFailed(long seq, Failure failure) {}

    private void scribble(UnsafeBuffer region) {
        world.mark(Mark.PUBLISHER_SCRIBBLED);
        int counter = random.nextInt(COUNTERS) * COUNTER_BYTES;
        switch (random.nextInt(4)) {
            case 0 -> region.putLong(counter, random.nextLong());
            case 1 -> region.putLong(counter, region.getLong(counter) + random.nextInt(-100, 400));
            case 2 -> random.nextBytes(region.byteArray());
            default -> {
                // Sparse damage leaves requests that are nearly right.
                for (int at = COUNTERS * COUNTER_BYTES; at < region.capacity(); at += 1 + random.nextInt(60)) {
                    region.putByte(at, (byte) (region.getByte(at) ^ 1 << random.nextInt(8)));
                }
            }
        }
    }
}
