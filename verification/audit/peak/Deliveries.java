import io.kestrel.client.Event;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Message;
import java.io.IOException;
import java.nio.file.Path;

/** Records a hash of each run of one reader's deliveries. For the {@code reference}, it records every delivery too. */
final class Deliveries implements AutoCloseable {
    private static final int DELIVERIES_PER_BLOCK = 4096;

    private final RowWriter blocks;
    private final RowWriter stream;
    private long firstPosition;
    private long hash;
    private int count;

    Deliveries(Path folder, String name) throws IOException {
        blocks = new RowWriter(folder.resolve(name + ".blocks"));
        stream = name.equals("reference") ? new RowWriter(folder.resolve("stream")) : null;
    }

    /** Tells a numbered reader where to stop. {@link Check} does not rely on it. */
    static long lastNumberOf(int client, Console console) {
        try (Kestrel kestrel = Kestrel.connect(console.path("cluster"))) {
            return kestrel.holder(client).lastSequenced();
        }
    }

    void add(Message message) {
        long id = Rows.packId(message.client(), Rows.Kind.MESSAGE, false, message.seq());
        long digest = Hashes.digest(message.topic(), message.buffer(), message.offset(), message.length());
        add(id, message.position(), digest, message.timeNs(), message.topic(), message.number());
    }

    void add(Event event) {
        long id = Rows.packId(event.client(), Rows.Kind.valueOf(event.kind().name()), false, 0);
        add(id, event.position(), 0, event.timeNs(), Rows.NO_TOPIC, 0);
    }

    void addNumbered(int client, long seq, long digest) {
        add(Rows.packId(client, Rows.Kind.MESSAGE, false, seq), 0, digest, 0, Rows.NO_TOPIC, 0);
    }

    private void add(long id, long position, long digest, long timestampNs, long topic, long number) {
        if (stream != null) {
            stream.add(id, position, digest, timestampNs, topic);
        }
        if (count == 0) {
            firstPosition = position;
        }
        hash = Hashes.chain(hash, id, position, digest, timestampNs, number);
        if (++count == DELIVERIES_PER_BLOCK) {
            closeBlock();
        }
    }

    private void closeBlock() {
        if (count > 0) {
            blocks.add(count, firstPosition, hash, 0, 0);
        }
        count = 0;
        hash = 0;
    }

    @Override
    public void close() throws IOException {
        closeBlock();
        blocks.close();
        if (stream != null) {
            stream.close();
        }
    }
}
