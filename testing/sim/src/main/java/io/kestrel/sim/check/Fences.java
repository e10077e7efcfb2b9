package io.kestrel.sim.check;

import io.kestrel.sim.world.Violation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;

/** Follows the stream's fences, and holds each fence and each checkpoint against all that came before it. */
final class Fences {
    private static final int FENCE = 3;
    private static final int CHECKPOINT = 4;
    private static final int HOLDER_BYTES = 32;

    /** Where a checkpoint has the length of its first section, which is the clients'. */
    private static final int CLIENTS_LENGTH = 28;

    private static final int FIRST_CLIENT = 32;
    private static final int CLIENT_BYTES = 24;
    private static final Fence NONE = new Fence(0, 0);

    private final Chronicle chronicle;
    private final Map<Integer, Fence> latest = new HashMap<>();

    private record Fence(long generation, long token) {}

    Fences(Chronicle chronicle) {
        this.chronicle = chronicle;
    }

    /** Takes any frame that is not a message. */
    void onRecord(StoredBatch.Frame frame) {
        ByteBuffer payload = ByteBuffer.wrap(frame.payload()).order(ByteOrder.LITTLE_ENDIAN);
        if (frame.type() == FENCE) {
            Fence replaced = new Fence(frame.seq() - 1, payload.getLong(HOLDER_BYTES));
            if (!replaced.equals(latest.getOrDefault(frame.client(), NONE))) {
                throw new Violation("the fence at %d does not follow its client's last one", frame.position());
            }
            latest.put(frame.client(), new Fence(frame.seq(), payload.getLong(0)));
        } else if (frame.type() == CHECKPOINT && !agrees(payload)) {
            throw new Violation("the checkpoint at %d disagrees with the stream before it", frame.position());
        }
    }

    private boolean agrees(ByteBuffer checkpoint) {
        boolean agrees = checkpoint.getInt(CLIENTS_LENGTH) == latest.size() * CLIENT_BYTES;
        for (int i = 0, at = FIRST_CLIENT; agrees && i < latest.size(); i++, at += CLIENT_BYTES) {
            int client = checkpoint.getInt(at);
            int generation = checkpoint.getInt(at + 4) & Integer.MAX_VALUE;
            long lastSeq = checkpoint.getInt(at + 4) < 0 ? 0 : checkpoint.getLong(at + 16);
            agrees = new Fence(generation, checkpoint.getLong(at + 8)).equals(latest.get(client))
                    && lastSeq == chronicle.entries(client).size();
        }
        return agrees;
    }
}
