package io.kestrel.server.replay;

import io.kestrel.archive.StreamReader;
import io.kestrel.archive.cold.ColdTier;
import io.kestrel.log.Memory;
import io.kestrel.transport.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Carries out the requests that must wait for the cold tier. It has threads and a queue of its own, so that a slow store
 * holds up only those who need it.
 */
public final class ColdReaderPool {
    private static final int MAX_WAITING = 128;

    private final ColdTier tier;
    private final LongUnaryOperator expiredEnd;
    private final Queue<ReadRequest<?>> requests = new ConcurrentLinkedQueue<>();
    private final List<Network> threads = new ArrayList<>();

    /** {@code expiredEnd} is as an {@link ArchiveReader} is given it. */
    public ColdReaderPool(ColdTier tier, LongUnaryOperator expiredEnd) {
        this.expiredEnd = expiredEnd;
        this.tier = tier;
    }

    /** Before the threads start: returns the step of one more, which says whether there was a request. */
    public BooleanSupplier addThread(Network network, StreamReader reader, Memory memory) {
        ReadContext context =
                new ReadContext(reader, memory, null, true, () -> expiredEnd.applyAsLong(reader.oldest()));
        threads.add(network);
        return () -> {
            ReadRequest<?> request = requests.poll();
            return request != null && request.run(context);
        };
    }

    long oldest() {
        return tier.start();
    }

    /** Refuses the request at once if too many wait. */
    void take(ReadRequest<?> request) {
        request.markCold();
        if (requests.size() >= MAX_WAITING) {
            request.refuse();
            return;
        }
        requests.add(request);
        threads.forEach(Network::wake);
    }
}
