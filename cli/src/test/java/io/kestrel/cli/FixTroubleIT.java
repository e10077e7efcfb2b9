package io.kestrel.cli;

import static io.kestrel.examples.venue.FixTrader.limit;
import static org.assertj.core.api.Assertions.assertThat;
import static quickfix.field.Side.BUY;

import io.kestrel.examples.venue.FixGateway;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quickfix.MessageUtils;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;

/** Trouble on the FIX gateway's host, and at a counterparty. ALICE is played over a bare socket. */
@AsInProduction
class FixTroubleIT extends FixVenue {
    private static final String RESET = "35=A 34=1 49=ALICE 98=0 108=30 554=alice-example 141=Y";
    private static final String OFFER = "35=D 34=2 49=ALICE 11=a1 55=KES 54=2 38=1 40=2 44=100 60=20270101-00:00:00";

    /** A gateway that keeps its stderr's pipe full. Its wall clock is off by the hours in the venue's file "hours". */
    static final class TroubledGateway implements SystemTimeSource {
        private final Path hours;

        private TroubledGateway(Path hours) {
            this.hours = hours;
        }

        public static void main(String[] args) {
            SystemTime.setTimeSource(new TroubledGateway(Path.of(args[0], "hours")));
            PrintStream pipe = new PrintStream(new FileOutputStream(FileDescriptor.err));
            Thread.ofPlatform().daemon().start(() -> pipe.writeBytes(new byte[1 << 20]));
            FixGateway.main(args);
        }

        @Override
        public long getTime() {
            try {
                return System.currentTimeMillis() + TimeUnit.HOURS.toMillis(Long.parseLong(Files.readString(hours)));
            } catch (IOException | NumberFormatException _) {
                return System.currentTimeMillis();
            }
        }

        @Override
        public long getTimeFromNanos() {
            return System.nanoTime();
        }

        @Override
        public LocalDateTime getNow() {
            return LocalDateTime.now(ZoneOffset.UTC);
        }
    }

    @BeforeEach
    void freeAlicesSession() {
        alice.trader.session().logout();
        Run.until("ALICE has logged out", () -> !alice.trader.session().isLoggedOn());
    }

    @Test
    void connectionEndsOnlyByItsSilenceAndLosesItsOrdersWhateverTheClockAndTheLogDo() throws IOException {
        killGateway();
        Process troubled = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx256m",
                        "@../examples/java.args",
                        "--class-path=target/kestrel.jar:target/test-classes:../examples/target/fix/*",
                        TroubledGateway.class.getName(),
                        venue.toString(),
                        venue.resolve("fix.cfg").toString())
                .redirectOutput(venue.resolve("troubled.out").toFile())
                .start();
        opened.add(() -> troubled.destroyForcibly().waitFor());
        Run.until(
                "it has started", () -> !Run.read(venue.resolve("troubled.out")).isEmpty());
        RawFixConnection connection = connect().send(RESET.replace("108=30", "108=3"), OFFER);
        connection.await("11=a1 150=0");
        connection.send(answerTo(connection.await("35=1"), 3));

        Files.writeString(venue.resolve("hours"), "1");
        connection.await("35=0");
        connection.send("35=1 34=4 49=ALICE 112=alive").await("35=0 112=alive");
        Files.writeString(venue.resolve("hours"), "-1");
        connection.await("35=1 112=TEST");
        connection.awaitEnd();

        Run reader = results.run("sub", "--from=start", "--topic=5");
        Run.until("the engine cancels the order", () -> reader.stdout().contains("CANCELLED"));
    }

    @Test
    void logonThatResetsTheNumbersGetsEveryReportThatWasNotConfirmedAndNoOther() throws IOException {
        RawFixConnection first = connect().send(RESET, OFFER);
        first.send(answerTo(first.await("35=1"), 3), "35=1 34=4 49=ALICE 112=level")
                .await("35=0 112=level");
        bob.send(limit("b1", BUY, "100", "1")).expect("150=0", "150=F");
        Path stored = venue.resolve("fix-store/FIX.4.4-VENUE-ALICE.body");
        Run.until("the fill is in the store", () -> Run.read(stored).contains("150=F"));
        assertThat(modeOfTheStore()).isEqualTo("rwx------");
        Files.setAttribute(stored.getParent(), "unix:mode", 02775);
        restartGateway();
        assertThat(modeOfTheStore()).as("once it is shared with its group").isEqualTo("rwxrwx---");

        RawFixConnection second = connect().send(RESET, OFFER.replace("a1", "a2"));
        second.await("11=a2 150=0");

        assertThat(second.received("11=a1")).hasSize(1).isEqualTo(second.received("150=F 97=Y"));
    }

    private String modeOfTheStore() throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(venue.resolve("fix-store")));
    }

    private RawFixConnection connect() {
        return open(new RawFixConnection(port));
    }

    private static String answerTo(String testRequest, int number) {
        return "35=0 34=" + number + " 49=ALICE 112=" + MessageUtils.getStringField(testRequest, 112);
    }
}
