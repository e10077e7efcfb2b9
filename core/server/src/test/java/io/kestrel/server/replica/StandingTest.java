package io.kestrel.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.LogBreak;
import io.kestrel.consensus.Ballot;
import io.kestrel.consensus.CrashVector;
import io.kestrel.consensus.HardState;
import io.kestrel.consensus.LogEnd;
import io.kestrel.consensus.Vouching;
import io.kestrel.log.DiskState;
import io.kestrel.log.History;
import io.kestrel.server.replica.DurabilityMark.Testimony;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandingTest {
    private static final Ballot VOTE = new Ballot(5, 1, 77);
    private static final CrashVector ADMITTED = CrashVector.from(_ -> 1);
    private static final LogEnd END = new LogEnd(5, 800);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # ballot  | log     | folder | witness   | flags       | mark      | counts by | known end | remarks
            INTACT    | whole   | own    | agrees    | -           | INTACT    | witness   | 0   | ''
            INTACT    | whole   | own    | -         | -           | INTACT    | -         | 0   | ''
            INTACT    | whole   | own    | withdrawn | -           | INTACT    | -         | 0   | ''
            INTACT    | whole   | own    | outdated  | -           | INTACT    | -         | 0   | ''
            INTACT    | whole   | own    | other log | -           | INTACT    | -         | 0   | ''
            INTACT    | whole   | own    | more log  | -           | LOST      | -         | 900 | BEHIND_WITNESS
            INTACT    | whole   | own    | new vote  | -           | LOST      | -         | 800 | BEHIND_WITNESS
            INTACT    | whole   | own    | admitted  | -           | LOST      | -         | 800 | BEHIND_WITNESS
            INTACT    | whole   | own    | new loss  | -           | LOST      | -         | 0   | BEHIND_WITNESS
            LOST      | whole   | own    | agrees    | -           | LOST      | -         | 0   | ''
            missing   | whole   | own    | -         | -           | LOST      | -         | 0   | ''
            FORMATTED | empty   | own    | -         | -           | FORMATTED | -         | 0   | ''
            INTACT    | torn    | own    | -         | -           | INTACT    | -         | 850 | ''
            INTACT    | damaged | own    | -         | -           | LOST      | -         | 850 | ''
            INTACT    | damaged | own    | agrees    | -           | INTACT    | witness   | 0   | ''
            INTACT    | later   | own    | -         | -           | RESTORED  | -         | 0   | ''
            # Copies
            INTACT    | whole   | copy   | -         | -           | COPIED    | -         | 0   | COPY
            INTACT    | whole   | copy   | agrees    | -           | INTACT    | witness   | 0   | ''
            INTACT    | whole   | copy   | withdrawn | -           | COPIED    | -         | 0   | COPY
            INTACT    | whole   | copy   | more log  | -           | LOST      | -         | 900 | BEHIND_WITNESS
            FORMATTED | empty   | copy   | -         | -           | COPIED    | -         | 0   | COPY
            LOST      | whole   | copy   | -         | -           | LOST      | -         | 0   | ''
            RESTORED  | whole   | copy   | -         | -           | RESTORED  | -         | 0   | ''
            COPIED    | whole   | own    | -         | -           | COPIED    | -         | 0   | COPY
            COPIED    | whole   | own    | agrees    | -           | COPIED    | -         | 0   | COPY
            # --moved
            INTACT    | whole   | copy   | -         | moved       | COPIED    | -         | 0   | EARLY_MOVED
            COPIED    | whole   | copy   | -         | moved       | COPIED    | -         | 0   | EARLY_MOVED
            COPIED    | whole   | own    | -         | moved       | INTACT    | -         | 0   | MOVED
            COPIED    | empty   | own    | -         | moved       | FORMATTED | -         | 0   | MOVED
            INTACT    | whole   | own    | -         | moved       | INTACT    | -         | 0   | NEEDLESS_MOVED
            LOST      | whole   | copy   | -         | moved       | LOST      | -         | 0   | NEEDLESS_MOVED
            INTACT    | damaged | copy   | -         | moved       | LOST      | -         | 850 | NEEDLESS_MOVED
            INTACT    | whole   | copy   | more log  | moved       | LOST      | -         | 900 | BEHIND_WITNESS NEEDLESS_MOVED
            # --from-backup
            INTACT    | whole   | own    | -         | backup      | LOST      | -         | 0   | ''
            COPIED    | whole   | own    | -         | backup      | LOST      | -         | 0   | ''
            RESTORED  | whole   | own    | -         | backup      | RESTORED  | -         | 0   | ''
            INTACT    | whole   | own    | agrees    | backup      | INTACT    | witness   | 0   | NEEDLESS_BACKUP
            INTACT    | whole   | own    | unsure    | backup      | LOST      | -         | 0   | LATE_BACKUP
            # --trust-disk
            INTACT    | whole   | own    | -         | trust       | INTACT    | operator  | 0   | TRUSTED
            INTACT    | whole   | own    | agrees    | trust       | INTACT    | witness   | 0   | ''
            INTACT    | whole   | own    | more log  | trust       | LOST      | -         | 900 | BEHIND_WITNESS CANNOT_TRUST_LOST
            INTACT    | damaged | own    | -         | trust       | LOST      | -         | 850 | CANNOT_TRUST_LOST
            FORMATTED | empty   | own    | -         | trust       | FORMATTED | -         | 0   | CANNOT_TRUST_EMPTY
            INTACT    | whole   | copy   | -         | trust       | COPIED    | -         | 0   | COPY CANNOT_TRUST_COPY
            COPIED    | whole   | own    | -         | trust moved | INTACT    | operator  | 0   | MOVED TRUSTED
            """)
    void verdictFollowsFromTheEvidence(
            String ballot,
            String log,
            String folder,
            String witness,
            String flags,
            DiskState mark,
            String countsBy,
            long knownEnd,
            String remarks) {
        Standing verdict = Standing.decide(new Standing.Evidence(
                0,
                state(ballot, log),
                end(log),
                _ -> END.epoch(),
                () -> logBreak(log),
                folder.equals("copy"),
                testimony(witness),
                mode(flags)));

        assertThat(verdict.state().disk()).isEqualTo(mark);
        assertThat(verdict.isWitnessed() ? "witness" : verdict.isGood() ? "operator" : "-")
                .isEqualTo(countsBy);
        assertThat(verdict.knownEnd()).isEqualTo(knownEnd);
        assertThat(verdict.remarks().stream().map(Enum::name).collect(Collectors.joining(" ")))
                .isEqualTo(remarks);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # unreadable up to | log | folder | witness | flags | mark | unreadable up to
            800 | whole   | own  | -        | -      | INTACT | 0
            800 | whole   | own  | agrees   | -      | INTACT | 0
            800 | whole   | copy | -        | -      | COPIED | 0
            800 | whole   | own  | -        | backup | LOST   | 0
            800 | whole   | own  | new vote | -      | LOST   | 0
            800 | whole   | own  | more log | -      | LOST   | 900
            880 | damaged | own  | -        | -      | LOST   | 880
            880 | whole   | own  | -        | -      | LOST   | 0
            0   | damaged | own  | -        | -      | LOST   | 0
            """)
    void markOfALogThatBrokeOffIsTakenBackOnlyOnceTheLogIsReadThatFar(
            long before, String log, String folder, String witness, String flags, DiskState mark, long after) {
        Standing verdict = Standing.decide(new Standing.Evidence(
                0,
                state("LOST", log).withUnreadableEnd(before),
                END,
                _ -> END.epoch(),
                () -> logBreak(log),
                folder.equals("copy"),
                testimony(witness),
                mode(flags)));

        assertThat(verdict.state().disk()).isEqualTo(mark);
        assertThat(verdict.state().unreadableEnd()).isEqualTo(after);
        assertThat(verdict.isGood()).isFalse();
    }

    private static HardState state(String ballot, String log) {
        if (ballot.equals("missing")) {
            return null;
        }
        DiskState disk = DiskState.valueOf(ballot);
        return log.equals("empty") ? HardState.blank(disk) : new HardState(VOTE, ADMITTED, disk, History.ORIGINAL);
    }

    /** A later log has been through an accepted loss of which the ballot knows nothing. */
    private static LogEnd end(String log) {
        return switch (log) {
            case "empty" -> LogEnd.EMPTY;
            case "later" -> new LogEnd(100_000_001, END.position());
            default -> END;
        };
    }

    private static LogBreak logBreak(String log) {
        return log.matches("torn|damaged")
                ? new LogBreak(END.position(), 850, log.equals("damaged"), false)
                : LogBreak.NONE;
    }

    private static Testimony testimony(String witness) {
        CrashVector admissions = switch (witness) {
            case "outdated" -> CrashVector.NONE;
            case "admitted" -> CrashVector.from(_ -> 2);
            default -> ADMITTED;
        };
        LogEnd durable = switch (witness) {
            case "more log" -> new LogEnd(5, 900);
            case "other log" -> new LogEnd(4, 800);
            default -> END;
        };
        return witness.equals("-")
                ? null
                : new Testimony(
                        witness.equals("new vote") ? new Ballot(6, 2, 78) : VOTE,
                        admissions,
                        witness.equals("new loss") ? 1L << 50 : 0,
                        durable,
                        Vouching.NONE,
                        !witness.equals("withdrawn"),
                        witness.equals("unsure"),
                        LogEnd.EMPTY);
    }

    private static StartMode mode(String flags) {
        StartMode mode = flags.contains("trust") ? StartMode.TRUST_DISK : StartMode.NORMAL;
        return flags.contains("moved") ? mode.moved() : flags.contains("backup") ? mode.fromBackup() : mode;
    }
}
