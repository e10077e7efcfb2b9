import io.kestrel.log.Filter;
import io.kestrel.log.From;
import io.kestrel.outputs.OutputBookmark;
import io.kestrel.outputs.OutputReader;
import io.kestrel.outputs.OutputView;
import io.kestrel.service.ServiceRunner;
import java.io.IOException;
import java.nio.ByteOrder;
import java.time.Duration;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs a copy of {@link Tally}, and records the {@link Deliveries} of an {@link OutputReader} beside it. On the command
 * {@code reopen}, both are replaced, and the reader resumes from its bookmark. Any other command ends the program, once
 * it has had the last output.
 */
public final class RecordedOutputs implements OutputReader.Handler {
    private final Deliveries deliveries;
    private final UnsafeBuffer logged = new UnsafeBuffer(new byte[64]);
    private volatile long lastNumber = Long.MAX_VALUE;
    private volatile boolean mustReopen;
    private long number;
    private long early;

    private RecordedOutputs(Deliveries deliveries) {
        this.deliveries = deliveries;
    }

    public static void main(String[] arguments) throws IOException {
        Console console = new Console(arguments);
        try (Deliveries deliveries = new Deliveries(console.path("folder"), console.text("name"))) {
            new RecordedOutputs(deliveries).run(console);
        }
        System.exit(0);
    }

    private void run(Console console) {
        Console.onCommand(command -> {
            if (command.equals("reopen")) {
                mustReopen = true;
            } else {
                lastNumber = Deliveries.lastNumberOf(TallyModel.CLIENT, console);
            }
        });
        Filter inputs = Filter.NONE.orClients(TallyModel.FIRST_INPUT_CLIENT, TallyModel.LAST_INPUT_CLIENT);
        String bookmark = null;
        do {
            mustReopen = false;
            ServiceRunner.Builder service = ServiceRunner.builder(
                            console.path("cluster"), console.path("key"), TallyModel.CLIENT, console.path("snapshots"))
                    .snapshotEvery(Duration.ZERO);
            try (OutputReader reader = bookmark == null
                            ? new OutputReader(service.setup(), From.START)
                            : new OutputReader(service.setup(), OutputBookmark.parse(bookmark));
                    ServiceRunner copy = service.handOutputsTo(reader).start(() -> new Tally(inputs))) {
                Console.print("{'event':'located'}");
                Thread.ofPlatform().daemon().start(copy::join); // A copy that fails thus ends the program.
                while (!mustReopen && number < lastNumber) {
                    if (reader.poll(this) == 0) {
                        reader.await();
                    }
                }
                bookmark = reader.bookmark().orElseThrow().toString();
            }
            Console.print("{'event':'closed','early':%d}", early);
            early = 0;
        } while (mustReopen);
    }

    /** The digest is that of the message in the log, whose trailer is the input's position. */
    @Override
    public void onOutput(OutputView output) {
        number = output.number();
        early += output.isEarly() ? 1 : 0;
        long flags = (output.isLast() ? 0 : 1L << 63) | (output.isLastOfTopic() ? 0 : 1L << 62);
        logged.putBytes(0, output.buffer(), output.offset(), output.length());
        logged.putLong(output.length(), output.inputPosition() | flags, ByteOrder.LITTLE_ENDIAN);
        long digest = Hashes.digest(output.topic(), logged, 0, output.length() + Long.BYTES);
        deliveries.addNumbered(TallyModel.CLIENT, number, digest);
    }
}
