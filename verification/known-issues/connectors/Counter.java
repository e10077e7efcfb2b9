import io.kestrel.client.Message;
import io.kestrel.s3.BucketSnapshots;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import io.kestrel.service.ServiceRunner;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;

/** Answers each message with its count, and throws at "poison". Arguments: cluster file, key and snapshots' folder;
 * then perhaps the URL of a bucket and pager, or the outputs' cluster file and key. */
public class Counter implements Service {
    private long count;

    public static void main(String[] args) {
        ServiceRunner.Builder builder = ServiceRunner.builder(Path.of(args[0]), Path.of(args[1]), 900, Path.of(args[2]))
                .snapshotEvery(Duration.ofSeconds(1));
        if (args.length > 4) {
            builder.outputsTo(Path.of(args[3]), Path.of(args[4]));
        } else if (args.length > 3) {
            builder.snapshotStore(new BucketSnapshots("s3://bucket/k", args[3])).onAlert(alert -> page(args[3], alert));
        }
        ServiceRunner runner = builder.start(Counter::new);
        System.out.println("{\"started\":" + runner.startPosition() + "}");
        runner.join();
    }

    private static void page(String url, String alert) {
        System.err.println("ALERT " + alert);
        try {
            URI.create(url + "/pager").toURL().openStream().close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void onMessage(Message message, Context context) {
        if (new String(message.bytes()).equals("poison")) {
            throw new IllegalStateException("poison");
        }
        context.emit(message.client(), ("answer " + ++count).getBytes());
    }

    @Override
    public int version() {
        return 1;
    }

    @Override
    public void save(DataOutputStream out) throws IOException {
        out.writeLong(count);
    }

    @Override
    public void load(DataInputStream in, int version) throws IOException {
        count = in.readLong();
    }
}
