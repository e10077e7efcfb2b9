import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/**
 * Compares every outcome and every delivery in a folder of {@link Rows} with the stream. It prints each kind of
 * {@link Violation} with its count, what each reader got, and a {@link Timeline}. It runs none of Kestrel's code.
 *
 * <p>The argument {@code readers} lists NAME:PART:FIRST_POSITION, with spaces between. All must reach position {@code end}.
 */
public final class Check {
    /** The client's timeout of 5 s, and the 3 s more that the audit allows everywhere. */
    private static final int LATEST_OUTCOME_MS = 8000;

    private final Rows stream;
    /** For each client, the rows of its messages in the order of their numbers. */
    private final IntArrayList[] rowsOfClient = new IntArrayList[Rows.CLIENTS];
    /** For each row of the stream, whether a gateway offered those bytes and was not refused. */
    private final boolean[] wasSent;

    private Check(Rows stream) {
        this.stream = stream;
        wasSent = new boolean[stream.size()];
        Arrays.setAll(rowsOfClient, _ -> new IntArrayList());
    }

    public static void main(String[] arguments) throws IOException {
        Console console = new Console(arguments);
        Path folder = console.path("folder");
        List<Rows> outcomes;
        try (Stream<Path> files = Files.list(folder)) {
            outcomes = files.filter(file -> file.toString().endsWith(".outcomes"))
                    .map(Rows::read)
                    .toList();
        }
        // The C gateway waits whenever its relay is down, so it has no part in the timeline.
        Rows outcomesInC = Rows.read(folder.resolve("c-gateway.offers"));
        Check check = new Check(Rows.read(folder.resolve("stream")));
        List<Runnable> jobs = new ArrayList<>();
        jobs.add(() -> {
            check.indexStream();
            outcomes.parallelStream().forEach(check::compareOutcomes);
            check.compareOutcomes(outcomesInC);
            check.findUnsent();
        });
        jobs.add(() -> TallyModel.compare(check.stream));
        jobs.add(() -> Timeline.print(outcomes));
        long end = Long.parseLong(console.text("end"));
        for (String reader : console.text("readers").split(" ")) {
            String[] fields = reader.split(":");
            Rows blocks = Rows.read(folder.resolve(fields[0] + ".blocks"));
            jobs.add(() ->
                    check.compareReader(fields[0], blocks, Part.parse(fields[1]), Long.parseLong(fields[2]), end));
        }
        jobs.parallelStream().forEach(Runnable::run);
        Arrays.stream(Violation.values()).forEach(Violation::print);
    }

    private void indexStream() {
        boolean[] isOpen = new boolean[Rows.CLIENTS];
        int[] lastRow = new int[Rows.CLIENTS];
        for (int row = 0; row < stream.size(); row++) {
            if (row > 0) {
                Violation.POSITION_GOES_BACK.reportIf(stream.position(row) <= stream.position(row - 1), stream, row);
                Violation.TIME_GOES_BACK.reportIf(stream.timestampNs(row) < stream.timestampNs(row - 1), stream, row);
            }
            int client = stream.client(row);
            lastRow[client] = row;
            if (stream.kind(row) != Rows.Kind.MESSAGE) {
                isOpen[client] = stream.kind(row) == Rows.Kind.OPENED;
            } else if (stream.seq(row) == rowsOfClient[client].size() + 1) {
                Violation.MESSAGE_OF_NO_OPEN_GATEWAY.reportIf(!isOpen[client], stream, row);
                rowsOfClient[client].addInt(row);
            } else {
                Violation.NUMBER_OUT_OF_TURN.reportIf(true, stream, row);
            }
        }
        for (int client = 0; client < TallyModel.CLIENT; client++) {
            int last = lastRow[client];
            Violation.NO_EVENT_AFTER_LAST_MESSAGE.reportIf(
                    last > 0 && stream.kind(last) == Rows.Kind.MESSAGE, stream, last);
        }
    }

    /** All outcomes of one client are in one file, in the order of its offers. */
    private void compareOutcomes(Rows outcomes) {
        int[] highestAcknowledged = new int[Rows.CLIENTS];
        int[] highestOffered = new int[Rows.CLIENTS];
        for (int i = 0; i < outcomes.size(); i++) {
            int client = outcomes.client(i);
            int seq = outcomes.seq(i);
            int row = seq >= 1 && seq <= rowsOfClient[client].size() ? rowsOfClient[client].getInt(seq - 1) : -1;
            boolean isPresent = row >= 0 && stream.digest(row) == outcomes.digest(i);
            Rows.Kind kind = outcomes.kind(i);
            switch (kind) {
                case OPENED -> {
                    int most = Math.min(highestOffered[client], rowsOfClient[client].size());
                    Violation.WRONG_LAST_NUMBER.reportIf(seq < highestAcknowledged[client] || seq > most, outcomes, i);
                }
                case SEQUENCED -> {
                    Violation.RETRY_IS_CALLED_NEW.reportIf(seq <= highestAcknowledged[client], outcomes, i);
                    Violation.OVERTAKES_AN_ACKNOWLEDGMENT.reportIf(
                            outcomes.position(i) <= outcomes.acknowledgedBefore(i), outcomes, i);
                }
                case DUPLICATE -> Violation.NEW_IS_CALLED_DUPLICATE.reportIf(row >= 0 && !wasSent[row], outcomes, i);
                case CONFLICT -> {
                    Violation.CONFLICT_WITH_NOTHING.reportIf(row < 0, outcomes, i);
                    // A new number is taken already only if the opening was told too low a last number.
                    Violation.WRONG_LAST_NUMBER.reportIf(!outcomes.isRetry(i), outcomes, i);
                }
                default -> Violation.NO_OUTCOME.reportIf(kind == Rows.Kind.UNANSWERED, outcomes, i);
            }
            if (kind == Rows.Kind.SEQUENCED || kind == Rows.Kind.DUPLICATE) {
                Violation.ACKNOWLEDGED_IS_LOST.reportIf(row < 0, outcomes, i);
                Violation.ACKNOWLEDGED_IS_MOVED.reportIf(
                        row >= 0 && stream.position(row) != outcomes.position(i), outcomes, i);
                Violation.ACKNOWLEDGED_IS_CHANGED.reportIf(row >= 0 && !isPresent, outcomes, i);
                highestAcknowledged[client] = Math.max(highestAcknowledged[client], seq);
            }
            if (kind == Rows.Kind.REFUSED || kind == Rows.Kind.CONFLICT) {
                Violation.REFUSED_IS_PRESENT.reportIf(isPresent, outcomes, i);
            } else if (isPresent) {
                wasSent[row] = true;
            }
            Violation.LATE_OUTCOME.reportIf(
                    outcomes.answeredMs(i) - outcomes.acceptedMs(i) > LATEST_OUTCOME_MS, outcomes, i);
            highestOffered[client] = Math.max(highestOffered[client], seq);
        }
    }

    /** Client IDs from the service's upward are not the load's, and have rules of their own. */
    private void findUnsent() {
        for (int row = 0; row < stream.size(); row++) {
            if (!wasSent[row] && stream.kind(row) == Rows.Kind.MESSAGE) {
                Violation.NEVER_SENT.reportIf(stream.client(row) < TallyModel.CLIENT, stream, row);
            }
        }
    }

    private void compareReader(String name, Rows blocks, Part part, long firstPosition, long endPosition) {
        long messages = 0;
        long deliveries = 0;
        long hash = 0;
        int count = 0;
        int block = 0;
        for (int row = 0; row < stream.size(); row++) {
            long number = stream.kind(row) == Rows.Kind.MESSAGE ? ++messages : 0;
            long position = stream.position(row);
            if (position < firstPosition || !part.has(stream, row)) {
                continue;
            }
            if (block == blocks.size()) {
                if (position < endPosition) {
                    Violation.READER_STOPS_SHORT.report(() -> name + " before " + position);
                }
                break;
            }
            hash = part.numbered()
                    ? Hashes.chain(hash, stream.id(row), 0, stream.digest(row), 0, 0)
                    : Hashes.chain(hash, stream.id(row), position, stream.digest(row), stream.timestampNs(row), number);
            if (++count == blocks.count(block)) {
                if (hash != blocks.digest(block)) {
                    break;
                }
                deliveries += count;
                block++;
                count = 0;
                hash = 0;
            }
        }
        if (block < blocks.size()) {
            long position = blocks.position(block);
            Violation.READER_DIFFERS.report(() -> name + " in the run from " + position);
        }
        Console.print("{'reader':'%s','deliveries':%d}", name, deliveries);
    }
}
