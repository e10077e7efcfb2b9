package io.kestrel.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.log.Budget;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SentLedgerTest {
    private static final int LENT_BYTES = 2 << 20;
    private static final int DATAGRAM_BYTES = 1000;

    private final Budget budget = new Budget(8L * LENT_BYTES);

    /** Each of its datagrams covers three times as much of the stream as it carries. */
    private final class Reader {
        final SentLedger ledger = new SentLedger(budget);
        long sent;
        long acknowledged;

        /** Returns how many datagrams are then on their way. */
        long sendAllThatFits() {
            for (; ledger.makeRoom(); sent += DATAGRAM_BYTES) {
                ledger.add(sent, DATAGRAM_BYTES, 3 * (sent + DATAGRAM_BYTES));
            }
            assertThat(ledger.positionOf(acknowledged)).isEqualTo(3 * acknowledged);
            assertThat(ledger.offsetOf(3 * sent)).isEqualTo(sent);
            return (sent - acknowledged) / DATAGRAM_BYTES;
        }

        void acknowledgeHalf() {
            acknowledged += Math.ceilDiv(sent - acknowledged, 2 * DATAGRAM_BYTES) * DATAGRAM_BYTES;
            ledger.forgetBefore(acknowledged);
        }
    }

    @Test
    void loneReaderMayHaveAFarReadersWholeRoomOnItsWay() {
        assertThat(new Reader().sendAllThatFits()).isGreaterThan(30_000);
    }

    @Test
    void crowdThatAcknowledgesNothingStaysWithinTheBudgetAndEachIsStillSentSomething() {
        List<Long> onTheirWay = Stream.generate(Reader::new)
                .limit(1000)
                .map(Reader::sendAllThatFits)
                .toList();

        assertThat(onTheirWay).allMatch(datagrams -> datagrams >= SentLedger.MIN_POINTS - 1);
        assertThat(onTheirWay.stream().mapToLong(it -> it).sum())
                .isLessThan(1000L * SentLedger.MIN_POINTS + LENT_BYTES / 16);
    }

    @Test
    void thoseThatCameFirstGiveBackWhatLaterOnesNeed() {
        List<Reader> readers = Stream.generate(Reader::new).limit(30).toList();
        readers.forEach(Reader::sendAllThatFits);

        for (int sweep = 0; sweep < 40; sweep++) {
            for (Reader reader : readers) {
                reader.sendAllThatFits();
                reader.ledger.trim();
                reader.acknowledgeHalf();
            }
        }

        assertThat(readers).allSatisfy(it -> assertThat(it.sendAllThatFits()).isBetween(1000L, 8192L));
    }

    @Test
    void ledgerThatHasDrainedGivesEverythingBack() {
        Reader reader = new Reader();
        reader.sendAllThatFits();

        for (int sweep = 0; sweep < 30; sweep++) {
            reader.acknowledgeHalf();
            reader.ledger.trim();
        }

        assertThat(budget.lentBytes()).isZero();
    }
}
