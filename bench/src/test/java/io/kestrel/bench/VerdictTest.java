package io.kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Failure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Shows that the checks bite: each test spoils one thing in an honest history. */
class VerdictTest {
    private static final int BYTES = 123;
    private static final int MESSAGES = 6;

    private record Sent(int client, long seq, long position, byte[] payload) {
        long digest() {
            return Payloads.digest(new UnsafeBuffer(payload), 0, BYTES);
        }
    }

    private final Findings violations = new Findings();
    private final List<Ledger> ledgers = List.of(new Ledger(0, 1, violations), new Ledger(1, 1, violations));
    private final List<Sent> stream = new ArrayList<>();

    VerdictTest() {
        for (int i = 0; i < MESSAGES; i++) {
            Sent sent = new Sent(i % 2, i / 2 + 1, 1000L * (i + 1), new byte[BYTES + Payloads.SLACK_BYTES]);
            new Payloads(42).fill(new UnsafeBuffer(sent.payload), BYTES, sent.client, sent.seq, i);
            ledgers.get(sent.client).onOffered(sent.seq, i, sent.digest(), 0, i);
            stream.add(sent);
        }
    }

    @Test
    void honestHistoryPasses() {
        acknowledge(stream);
        assertThat(complete(stream, stream)).isEqualTo(2);
        assertThat(violations.first()).isEmpty();
    }

    @Test
    void everyFlippedBitIsNoticed() {
        acknowledge(stream);
        byte[] payload = stream.get(2).payload;
        for (int bit = 0; bit < BYTES * 8; bit++) {
            payload[bit / 8] ^= (byte) (1 << bit % 8);
            assertThat(complete(stream)).as("bit %d", bit).isZero();
            payload[bit / 8] ^= (byte) (1 << bit % 8);
        }
        assertThat(violations.count()).isEqualTo(BYTES * 8);
    }

    @Test
    void anyMissingMessageIsAViolationOnceTheSubscriberHasPassedIt() {
        acknowledge(stream);
        for (int missing = 0; missing < MESSAGES - 1; missing++) {
            List<Sent> delivered = new ArrayList<>(stream);
            delivered.remove(missing);
            long before = violations.count();
            assertThat(complete(delivered)).isZero();
            assertThat(violations.count()).isGreaterThan(before);
        }
    }

    @Test
    void lateSubscriberIsIncompleteButBreaksNoPromise() {
        acknowledge(stream);
        assertThat(complete(stream, stream.subList(0, MESSAGES - 1))).isEqualTo(1);
        assertThat(violations.count()).isZero();
    }

    @Test
    void subscriberThatKeepsOnlyAHashIsCompleteOnlyIfThatEqualsAnItemizedOne() {
        acknowledge(stream);
        Sent third = stream.get(2);
        List<List<Sent>> spoilt = Stream.<List<Sent>>generate(() -> new ArrayList<>(stream))
                .limit(5)
                .toList();
        spoilt.get(0).remove(2);
        spoilt.get(1).add(2, third);
        Collections.swap(spoilt.get(2), 2, 3);
        spoilt.get(3).set(2, new Sent(1 - third.client, third.seq, third.position, third.payload));
        spoilt.get(4).set(2, new Sent(third.client, third.seq, third.position, stream.get(0).payload));

        assertThat(completeBesideAnHonestOne(stream)).isEqualTo(2);
        assertThat(completeBesideAnHonestOne(stream.subList(0, MESSAGES - 1))).isEqualTo(1);
        assertThat(violations.count()).isZero();
        spoilt.forEach(
                delivered -> assertThat(completeBesideAnHonestOne(delivered)).isEqualTo(1));
        assertThat(violations.count()).isEqualTo(spoilt.size());
    }

    @Test
    void repeatedDeliveryIsAViolation() {
        acknowledge(stream);
        stream.add(stream.getLast());
        assertSpoilt();
    }

    @Test
    void reorderingAcrossClientsIsAViolation() {
        acknowledge(stream);
        Collections.swap(stream, 2, 3);
        assertSpoilt();
    }

    @Test
    void deliveryAtAnotherPositionThanAcknowledgedIsAViolation() {
        acknowledge(stream);
        Sent moved = stream.get(2);
        stream.set(2, new Sent(moved.client, moved.seq, moved.position + 8, moved.payload));
        assertSpoilt();
    }

    @Test
    void refusedMessageMayNotBeDelivered() {
        acknowledge(stream.subList(0, MESSAGES - 1));
        ledgers.get(1).onFailed(3, Failure.FULL);
        assertSpoilt();
    }

    @Test
    void unknownMessageMayBeDeliveredButSubscribersMustAgreeOnIt() {
        acknowledge(stream.subList(0, MESSAGES - 1));
        ledgers.get(1).onFailed(3, Failure.CLOSED);
        assertThat(complete(stream, stream.subList(0, MESSAGES - 1))).isEqualTo(2);
        assertThat(violations.count()).isZero();

        List<Sent> other = new ArrayList<>(stream);
        other.set(MESSAGES - 1, new Sent(1, 3, stream.getLast().position, new byte[BYTES]));
        assertThat(complete(stream, other)).isEqualTo(1);
        assertThat(violations.first()).singleElement().asString().contains("different streams");
    }

    @Test
    void answersMustComeOnceInOrderAtRisingPositionsAndNotAsDuplicates() {
        Ledger ledger = ledgers.getFirst();
        assertThat(ledger.onSequenced(2, 3000, false)).isEqualTo(Ledger.UNEXPECTED);
        assertThat(ledger.onSequenced(1, 1000, false)).isZero();
        assertThat(ledger.onSequenced(1, 1000, false)).isEqualTo(Ledger.UNEXPECTED);
        assertThat(ledger.onSequenced(2, 3000, true)).isEqualTo(2);
        assertThat(ledger.onSequenced(3, 2000, false)).isEqualTo(4);
        assertThat(violations.count()).isEqualTo(4);
    }

    private void assertSpoilt() {
        assertThat(complete(stream)).isZero();
        assertThat(violations.count()).isPositive();
    }

    private void acknowledge(List<Sent> messages) {
        messages.forEach(sent -> ledgers.get(sent.client).onSequenced(sent.seq, sent.position, false));
    }

    private int complete(List<Sent> one) {
        return Verdict.completeAudits(ledgers, List.of(audit(one)), violations).size();
    }

    private int complete(List<Sent> one, List<Sent> other) {
        return Verdict.completeAudits(ledgers, List.of(audit(one), audit(other)), violations)
                .size();
    }

    private int completeBesideAnHonestOne(List<Sent> delivered) {
        return Verdict.completeAudits(
                        ledgers, List.of(audit(stream), audit(Audit.ITEMIZING_SUBSCRIBERS, delivered)), violations)
                .size();
    }

    private Audit audit(List<Sent> delivered) {
        return audit(0, delivered);
    }

    private Audit audit(int subscriber, List<Sent> delivered) {
        Audit audit = new Audit(subscriber, 0, ledgers.size(), violations);
        delivered.forEach(sent -> audit.onDelivered(sent.client, sent.seq, sent.position, sent.digest()));
        return audit;
    }
}
