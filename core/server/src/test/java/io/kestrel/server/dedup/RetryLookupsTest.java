package io.kestrel.server.dedup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.archive.StrideSource;
import io.kestrel.client.Cluster;
import io.kestrel.client.Settings;
import io.kestrel.consensus.ClientRecord;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import io.kestrel.log.os.HostMemory;
import io.kestrel.server.dedup.RetryLookups.Status;
import io.kestrel.server.disk.DiskScheduler;
import io.kestrel.server.replay.ArchiveReader;
import io.kestrel.server.retention.PeerArchives;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Host;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import io.kestrel.transport.os.UdpNetwork;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The look-up's worker and the archive's reader take turns in the test's thread, over an archive in memory. */
class RetryLookupsTest {
    private static final Settings SETTINGS =
            Settings.defaults(8).toBuilder().segmentBytes(16 << 10).build();
    private static final Geometry GEOMETRY = SETTINGS.geometry();
    private static final int SEGMENT = GEOMETRY.segmentBytes();
    private static final int STRIDE = GEOMETRY.strideBytes();
    private static final int ARCHIVE_SEGMENTS = 512;

    private record Message(int client, long seq, long position, int author) {}

    private final TermBuffers terms = termsOf(4);
    private final Counters counters = new Counters();
    private final Network network = new UdpNetwork();
    private final LookupWorker worker;
    private final Worker reader;
    private final RetryLookups lookups;

    /** The whole log, each message in a batch of its own. */
    private TermBuffers log;

    private final List<Message> messages = new ArrayList<>();
    private long end;
    private long published;
    private long oldest;
    private long nowNs;

    RetryLookupsTest() {
        Host host = new Host(() -> nowNs, () -> nowNs, null, new HostMemory(Path.of("unused")), null);
        Cluster cluster = new Cluster(1, List.of(1L << 16, 2L << 16, 3L << 16), List.of(), SETTINGS);
        NodeContext node = new NodeContext(host, cluster, null, 0, counters);
        StrideSource disk = new StrideSource() {
            @Override
            public long oldest() {
                return oldest;
            }

            @Override
            public boolean read(long stride, UnsafeBuffer into, int pieceBytes) {
                return log.copy(stride, into, 0, STRIDE);
            }

            @Override
            public void onDamage(long stride) {}
        };
        DiskScheduler scheduler = new DiskScheduler(host.clock(), SETTINGS, terms::commit, counters);
        ArchiveReader archive = new ArchiveReader(host, terms, disk, GEOMETRY, scheduler, null, start -> start);
        this.reader = archive.addThread(network);
        this.worker = new LookupWorker(node, network, terms, archive, new PeerArchives(node));
        this.lookups = new RetryLookups(worker, counters);
    }

    @AfterEach
    void closeNetwork() {
        network.close();
    }

    @Test
    void everyNumberIsFoundWithItsAuthorInAnyOrderThoughTheIndexHoldsOnlyAPartOfTheLog() {
        write(1, 400L * SEGMENT + 500);
        publishThrough(end);
        SplittableRandom random = new SplittableRandom(1);

        for (int i = 0; i < 3000; i++) {
            assertFound(messages.get(random.nextInt(messages.size())));
        }
        messages.forEach(this::assertFound);
    }

    @Test
    void commitThatMovesOnDuringASearchShiftsNoNumberOntoAnotherMessage() {
        write(1, 3L * STRIDE);

        for (int i = 1; i < messages.size(); i++) {
            Message message = messages.get(i);
            for (int cycles = i % 4; cycles > 0; cycles--) {
                assertThat(ask(message)).isEqualTo(Status.SEARCHING);
                cycle();
            }
            publishThrough(i + 1 < messages.size() ? batchEnd(message) : end);
            assertFound(message);
        }
    }

    @Test
    void thatANumberIsTooOldIsForgottenOnceTheArchiveReachesFurtherBack() {
        write(1, 8L * SEGMENT);
        publishThrough(end);
        oldest = 2L * SEGMENT;
        assertThat(await(messages.getFirst())).isEqualTo(Status.EXPIRED);
        assertThat(ask(messages.getFirst())).isEqualTo(Status.EXPIRED);

        oldest = 0;

        assertThat(ask(messages.getFirst())).isEqualTo(Status.SEARCHING);
        assertFound(messages.getFirst());
    }

    @Test
    void retriesOfOneNumberAfterAnotherReadEachStrideOnceAndLeaveNoCopiesOnTheHeap() {
        write(1, 40L * SEGMENT);
        publishThrough(end);
        List<Message> own = messages.stream().filter(m -> m.client == 0).toList();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        own.forEach(this::assertFound);
        List<Message> inMemory = own.subList(own.size() - 200, own.size());
        long before = threads.getCurrentThreadAllocatedBytes();
        int found = 0;
        for (Message message : inMemory) {
            found += ask(message) == Status.FOUND ? 1 : 0;
        }
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(counters.get(Counter.REPLAY_BYTES_READ)).isEqualTo(terms.floor());
        assertThat(found).isEqualTo(inMemory.size());
        assertThat(allocatedBytes).isLessThan(SEGMENT / 4);
    }

    @Test
    void searchLeavesNoCopyOfItsStrideOnTheHeap() {
        write(1, 40L * SEGMENT);
        publishThrough(end);
        messages.forEach(this::assertFound);
        long readBefore = counters.get(Counter.REPLAY_BYTES_READ);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        Status status = await(messages.getFirst());
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(status).isEqualTo(Status.FOUND);
        assertThat(counters.get(Counter.REPLAY_BYTES_READ)).isGreaterThan(readBefore);
        assertThat(allocatedBytes).isLessThan(SEGMENT / 4);
    }

    @Test
    void indexOfAnotherLogMisleadsNoRetry() {
        write(1, 12L * SEGMENT);
        publishThrough(end);
        terms.restartAt(0);
        published = 0;
        write(2, 12L * SEGMENT);
        publishThrough(end);
        lookups.forget();

        messages.reversed().stream().filter(m -> m.position < 10L * SEGMENT).forEach(this::assertFound);
    }

    @Test
    void copyThatIsMadeWhileAnotherThreadReplacesTheStrideIsWholeOrIsNotUsed() throws InterruptedException {
        write(1, 2L * STRIDE);
        Message wanted = messages.getFirst();
        LoadedStride stride = new LoadedStride(GEOMETRY, new HostMemory(Path.of("unused")));
        Thread filler = Thread.ofPlatform().start(() -> {
            for (int i = 0; i < 100_000; i++) {
                stride.empty();
                stride.start = i % 2 * (long) STRIDE;
                log.copy(stride.start, stride.buffer, 0, STRIDE);
                stride.bytes = STRIDE;
                stride.hashMessages(new Int2IntHashMap(NumberIndex.UNSAID));
                stride.share();
            }
        });
        FirstCopy copy = new FirstCopy();
        int wrong = 0;

        while (filler.isAlive()) {
            boolean isUsed = stride.copyShared(0, wanted.client, wanted.seq, copy);
            wrong += isUsed && (copy.position != wanted.position || Frame.seq(copy.frame, 0) != wanted.seq) ? 1 : 0;
        }

        filler.join();
        assertThat(wrong).isZero();
    }

    private void assertFound(Message message) {
        assertThat(await(message)).isEqualTo(Status.FOUND);
        FirstCopy copy = lookups.copy();
        assertThat(new Message(Frame.client(copy.frame, 0), Frame.seq(copy.frame, 0), copy.position, copy.author))
                .isEqualTo(message);
    }

    private Status await(Message message) {
        Status status = ask(message);
        for (int i = 0; i < 1000 && status == Status.SEARCHING; i++) {
            cycle();
            status = ask(message);
        }
        return status;
    }

    private Status ask(Message message) {
        return lookups.find(1, 1, message.client, message.seq, Long.MAX_VALUE, nowNs);
    }

    private void cycle() {
        nowNs += 100_000;
        worker.doWork();
        reader.doWork();
    }

    /** A stride at a time, so that the worker sees each. */
    private void publishThrough(long commit) {
        while (published < commit) {
            long next = Math.min(commit, GEOMETRY.strideEnd(published));
            terms.reserve(next);
            terms.ring().put(published, log.ring(), published, (int) (next - published));
            terms.publish(next);
            published = next;
            worker.doWork();
        }
    }

    private long batchEnd(Message message) {
        Chain chain = new Chain(GEOMETRY);
        chain.startAt(GEOMETRY.strideStart(message.position));
        while (chain.position() <= message.position) {
            chain.extend(log.ring().buffer(), (int) chain.position(), STRIDE);
        }
        return chain.position();
    }

    /** Client 0 is the busiest of nine, and the odd ones have twins that take turns. */
    private void write(long seed, long bytes) {
        log = termsOf(ARCHIVE_SEGMENTS);
        messages.clear();
        SplittableRandom random = new SplittableRandom(seed);
        Chain chain = new Chain(GEOMETRY);
        ReplicatedState state = new ReplicatedState(42, GEOMETRY);
        Appender appender = new Appender(GEOMETRY, log, chain, state, () -> 0, 1);
        state.appendMarker(appender, 1, (_, _) -> 0);
        int[] authors = new int[9];
        for (int id = 0; id < authors.length; id++) {
            authors[id] = id % 2;
            state.clients().appendFence(appender, id, id % 2 == 1 ? 1 : -1, 0, 0, 0);
        }
        while (chain.position() < bytes) {
            int id = Integer.numberOfTrailingZeros(random.nextInt() | 1 << 8);
            int payloadBytes = 1 + random.nextInt(200);
            ClientRecord client = state.clients().get(id);
            if (authors[id] > 0) {
                authors[id] += random.nextInt(10) == 0 ? 1 : 0;
                state.clients().appendTwin(appender, client, authors[id], 1, payloadBytes);
            }
            long seq = client.lastSeq() + 1;
            messages.add(new Message(id, seq, appender.claim(Frame.MESSAGE, id, seq, payloadBytes), authors[id]));
            state.clients().onMessage(client, seq, messages.getLast().position);
            appender.flush();
        }
        end = chain.position();
    }

    private static TermBuffers termsOf(int segments) {
        return TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(SEGMENT, segments)]), SEGMENT);
    }
}
