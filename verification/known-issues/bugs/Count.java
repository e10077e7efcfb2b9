import io.kestrel.client.Message;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceRunner;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Answers each message with a running count, and takes 20 s over the message "slow". Its arguments are the inputs' and the outputs'
 * cluster files, the snapshots' folder, and any histories for {@code keepOutputsOfLostInputs}.
 */
public final class Count implements Service {
    private static final Duration SLOW = Duration.ofSeconds(20);

    private long count;

    @Override
    public void onMessage(Message message, Context context) {
        String text = new String(message.bytes(), StandardCharsets.UTF_8);
        for (long endNs = System.nanoTime() + SLOW.toNanos(); text.equals("slow") && System.nanoTime() < endNs; ) {
            LockSupport.parkNanos(endNs - System.nanoTime());
        }
        context.emit(1, (++count + " " + text).getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void save(DataOutputStream out) throws IOException {
        out.writeLong(count);
    }

    @Override
    public void load(DataInputStream in, int version) throws IOException {
        count = in.readLong();
    }

    public static void main(String[] args) {
        Path inputs = Path.of(args[0]);
        Path outputs = Path.of(args[1]);
        ServiceRunner.Builder builder = ServiceRunner.builder(
                        inputs, inputs.resolveSibling("operator.key"), 900, Path.of(args[2]))
                .outputsTo(outputs, outputs.resolveSibling("operator.key"))
                .snapshotEvery(Duration.ofSeconds(1));
        for (int i = 3; i < args.length; i++) {
            builder.keepOutputsOfLostInputs(Long.parseLong(args[i]));
        }
        try {
            builder.start(Count::new).join();
        } catch (RuntimeException stopped) {
            System.err.println(stopped);
            System.exit(1);
        }
    }
}
