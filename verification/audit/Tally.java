import io.kestrel.client.Message;
import io.kestrel.log.Filter;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceRunner;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;

/** A service that answers each message with the number of messages and of timers so far. kit/rules/services.py has its model. */
public final class Tally implements Service {
    private static final int CLIENT = 900;
    private static final long TIMER_NS = 20_000_000;

    private final Filter inputs;
    private long messages;
    private long timers;
    private boolean isTimerSet;

    Tally(Filter inputs) {
        this.inputs = inputs;
    }

    /** The arguments are the cluster file, the key, a folder for snapshots, and perhaps the first and last client to answer. */
    public static void main(String[] args) {
        Filter inputs = args.length > 3
                ? Filter.NONE.orClients(Integer.parseInt(args[3]), Integer.parseInt(args[4]))
                : Filter.ALL;
        ServiceRunner runner = ServiceRunner.builder(Path.of(args[0]), Path.of(args[1]), CLIENT, Path.of(args[2]))
                .snapshotEvery(Duration.ofSeconds(1))
                .start(() -> new Tally(inputs));
        System.out.println("{\"start\":" + runner.startPosition() + "}");
        runner.join();
    }

    @Override
    public Filter inputs() {
        return inputs;
    }

    @Override
    public void onMessage(Message message, Context context) {
        messages++;
        context.emit(message.client(), (messages + " " + timers).getBytes(StandardCharsets.US_ASCII));
        if (!isTimerSet) {
            context.schedule(1, context.timeNs() + TIMER_NS);
            isTimerSet = true;
        }
    }

    @Override
    public void onTimer(long id, Context context) {
        timers++;
        isTimerSet = false;
    }

    @Override
    public void save(DataOutputStream out) throws IOException {
        out.writeLong(messages);
        out.writeLong(timers);
        out.writeBoolean(isTimerSet);
    }

    @Override
    public void load(DataInputStream in, int version) throws IOException {
        messages = in.readLong();
        timers = in.readLong();
        isTimerSet = in.readBoolean();
    }
}
