package io.kestrel.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class TermIndexTest implements Appender.Checkpoints {
    private static final Geometry GEOMETRY = Geometry.of(128 << 10);
    private static final int TERMS = 2;
    private static final int TOPICS = 40;
    private static final Filter FILTER = Filter.ofTopics(3, 17).orClient(5);

    private final TermBuffers terms = TermBuffers.create(
            new UnsafeBuffer(new byte[TermBuffers.regionBytes(GEOMETRY.segmentBytes(), TERMS)]),
            GEOMETRY.segmentBytes());
    private final UnsafeBuffer region = new UnsafeBuffer(new byte[TermIndex.regionBytes(terms)]);
    private final TermIndex index = new TermIndex(terms, region, GEOMETRY);
    private final SplittableRandom random = new SplittableRandom(1);

    private Chain written = new Chain(GEOMETRY);
    private long timeNs;
    private Appender appender = new Appender(GEOMETRY, terms, written, this, () -> timeNs++, 1);

    @Test
    void picksAreTheMessagesThatAWalkFindsWithTheirNumbersAndTheirBatchesHeaders() {
        Reader picking = new Reader(true);
        Reader walking = new Reader(false);
        while (written.position() < 5L * terms.ring().capacity()) {
            append(random.nextInt(20_000), random.nextBoolean() ? 4 : 200);
            index.update();
            assertThat(picking.read()).isTrue();
            assertThat(walking.read()).isTrue();
            assertThat(picking.number).isEqualTo(written.messages());
        }

        assertThat(picking.seen).hasSizeGreaterThan(300).isEqualTo(walking.seen);
        assertThat(picking.pickedBytes).isGreaterThan(written.position() / 2);
    }

    @Test
    void noDamageToTheIndexChangesWhatIsRead() {
        append(20_000, 20);
        index.update();
        List<String> right = readAll(false);

        for (int at = 0; at < written.position() / TermIndex.STREAM_BYTES_PER_BYTE; at++) {
            byte sound = region.getByte(at);
            region.putByte(at, (byte) (sound ^ 1 << random.nextInt(Byte.SIZE)));
            assertThat(readAll(true)).as("after damage at %d", at).isEqualTo(right);
            region.putByte(at, sound);
        }
    }

    @Test
    void damageToTheStreamStopsAReaderOrMissesItsMessagesWhetherItCameBeforeTheIndexOrAfter() {
        append(20_000, 20);
        index.update();
        List<String> right = readAll(false);
        UnsafeBuffer ring = terms.ring().buffer();

        for (int at = 0; at < written.position(); at += 3) {
            byte sound = ring.getByte(at);
            ring.putByte(at, (byte) (sound ^ 1 << random.nextInt(Byte.SIZE)));
            if (at % 2 == 0) {
                region.setMemory(0, region.capacity(), (byte) 0);
                new TermIndex(terms, region, GEOMETRY).update();
            }
            Reader reader = new Reader(true);
            int count = reader.read() ? right.size() : reader.seen.size();
            assertThat(reader.seen).as("after damage at %d", at).isEqualTo(right.subList(0, count));
            ring.putByte(at, sound);
            new TermIndex(terms, region, GEOMETRY).update();
        }
    }

    @Test
    void indexOfBytesThatTheWriterHasReplacedIsNotUsed() {
        append(20_000, 20);
        index.update();
        terms.restartAt(0);
        written = new Chain(GEOMETRY);
        appender = new Appender(GEOMETRY, terms, written, this, () -> timeNs++, 2);
        append(30_000, 20);
        Reader reader = new Reader(true);

        assertThat(reader.read()).isTrue();
        assertThat(reader.pickedBytes).isZero();
        assertThat(reader.seen).isEqualTo(readAll(false));
    }

    @Test
    void nothingIsPickedBeyondTheCommitOrBelowTheFloor() {
        append(20_000, 4);
        long commit = written.position();
        append(20_000, 4);
        index.update();
        Reader reader = new Reader(true);
        terms.publish(commit);
        assertThat(reader.read()).isTrue();
        assertThat(reader.pickedBytes).isPositive();
        assertThat(reader.chain.position()).isEqualTo(commit);

        int seen = reader.seen.size();
        terms.publish(written.position());
        terms.dropBefore(GEOMETRY.segmentBytes());
        assertThat(reader.read()).isFalse();
        assertThat(reader.seen).hasSize(seen);
    }

    @Test
    void recordThatASubscriberMayHaveToActOnIsNeverPassedOver() {
        for (int type : new int[] {Frame.MEMBERS, Frame.FENCE, Frame.UNCERTAIN_TIMESTAMP, Frame.FIRST_OPTIONAL - 1}) {
            append(10_000, 20);
            appender.claim(type, 1, 1, 8);
        }
        append(10_000, 20);
        index.update();

        assertThat(readAll(true))
                .isEqualTo(readAll(false))
                .filteredOn(entry -> entry.startsWith("record"))
                .hasSize(5);
    }

    @Override
    public int checkpointBytes() {
        return Checkpoint.HEAD_BYTES;
    }

    @Override
    public void writeCheckpoint(MutableDirectBuffer buffer, int offset) {
        Checkpoint.writeHead(buffer, offset, GEOMETRY.segmentBytes(), 42, 0);
    }

    private void append(int bytes, int messagesPerBatch) {
        for (long end = written.position() + bytes; appender.position() < end; ) {
            byte[] payload = new byte[Topic.BYTES + random.nextInt(200)];
            random.nextBytes(payload);
            int type = random.nextInt(10) == 0 ? Frame.MESSAGE : Frame.TOPIC_MESSAGE;
            int at = appender.payloadOffset(appender.claim(type, random.nextInt(50), timeNs, payload.length));
            appender.buffer().putBytes(at, payload);
            appender.buffer().putLong(at, random.nextInt(TOPICS));
            if (random.nextInt(messagesPerBatch) == 0) {
                appender.claim(Frame.MARKER, 0, 0, 0);
                appender.flush();
            }
        }
        appender.flush();
        terms.publish(written.position());
    }

    private List<String> readAll(boolean picks) {
        Reader reader = new Reader(picks);
        assertThat(reader.read()).isTrue();
        return reader.seen;
    }

    /** Reads as a subscriber does, and notes all that a handler or a bookmark could show. */
    private final class Reader {
        final Chain chain = new Chain(GEOMETRY);
        final List<String> seen = new ArrayList<>();
        long number;
        long pickedBytes;

        private final MessagePicker picker;
        private final UnsafeBuffer copy = new UnsafeBuffer(new byte[GEOMETRY.strideBytes()]);

        Reader(boolean picks) {
            this.picker = picks ? new MessagePicker(terms, region, GEOMETRY) : null;
        }

        /** Returns false if it met a batch that it could not take. */
        boolean read() {
            for (long at; (at = chain.position()) < terms.commit(); ) {
                int bytes = picker == null ? 0 : picker.pick(chain, FILTER, terms.commit());
                int available = (int) (Math.min(terms.commit(), GEOMETRY.strideEnd(at)) - at);
                if (bytes > 0) {
                    picker.pass(chain);
                    pickedBytes += chain.position() - at;
                    note(picker.run, bytes, at);
                } else if (terms.copy(at, copy, 0, available)
                        && chain.extend(copy, 0, available) == Chain.Link.JOINED) {
                    note(copy, chain.batch().length(), at);
                } else {
                    return false;
                }
            }
            return true;
        }

        private void note(DirectBuffer buffer, int bytes, long from) {
            BatchRun run = new BatchRun();
            for (run.wrap(buffer, 0, bytes); run.nextBatch(); ) {
                number = run.messagesBefore();
                while (run.nextFrame()) {
                    boolean isMessage = Frame.isMessage(run.type());
                    number += isMessage ? 1 : run.type() == Frame.SKIPPED ? run.client() : 0;
                    boolean matters = isMessage
                            ? FILTER.passes(run.client(), run.topic())
                            : run.type() != Frame.SKIPPED && run.type() != Frame.MARKER;
                    if (matters && run.framePosition() >= from) {
                        seen.add((isMessage ? "message " : "record ") + describe(run));
                    }
                }
            }
            assertThat(run.batchEnd()).isEqualTo(chain.position());
        }

        private String describe(BatchRun run) {
            byte[] payload = new byte[run.payloadBytes()];
            run.buffer().getBytes(run.payloadOffset(), payload);
            return Arrays.toString(new long[] {
                run.framePosition(),
                number,
                run.client(),
                run.seq(),
                Arrays.hashCode(payload),
                run.batchPosition(),
                run.batchEnd(),
                run.timeNs(),
                run.messagesBefore(),
                run.crc()
            });
        }
    }
}
