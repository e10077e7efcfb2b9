package io.kestrel.bench;

import io.kestrel.client.Message;
import io.kestrel.service.Context;
import io.kestrel.service.Service;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.agrona.collections.Hashing;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The service through which a run times its orders. It answers each order with a given number of results, under its client's topic, and updates that client's word of a
 * large state. A result's last field depends on that state, so a wrong snapshot makes its copy diverge.
 */
final class EchoService implements Service {
    /** The order's first word, which hides its due time. */
    static final int FIRST_WORD = 0;

    static final int SEQ = 8;
    static final int LENGTH = 24;
    /** Among its order's results, from 0. */
    static final int INDEX = 28;

    private static final int BALANCE = 16;
    private static final int RESULT_BYTES = 48;
    private static final int STATE_BYTES = 64 << 20;

    private final UnsafeBuffer state = new UnsafeBuffer(ByteBuffer.allocateDirect(STATE_BYTES));
    private final UnsafeBuffer result = new UnsafeBuffer(new byte[RESULT_BYTES]);
    private final byte[] chunk = new byte[64 << 10];
    private final int resultsEach;

    EchoService(int resultsEach) {
        this.resultsEach = resultsEach;
    }

    @Override
    public void onMessage(Message order, Context context) {
        int account = Hashing.hash(order.client(), STATE_BYTES / Long.BYTES - 1) * Long.BYTES;
        state.putLong(account, state.getLong(account) + order.seq());
        result.putBytes(FIRST_WORD, order.buffer(), order.offset(), Long.BYTES);
        result.putInt(LENGTH, order.length());
        result.putLong(SEQ, order.seq());
        result.putLong(BALANCE, state.getLong(account));
        for (int i = 0; i < resultsEach; i++) {
            result.putInt(INDEX, i);
            context.emit(order.client(), result, 0, RESULT_BYTES);
        }
    }

    @Override
    public void save(DataOutputStream out) throws IOException {
        for (int at = 0; at < STATE_BYTES; at += chunk.length) {
            state.getBytes(at, chunk);
            out.write(chunk);
        }
    }

    @Override
    public void load(DataInputStream in, int version) throws IOException {
        for (int at = 0; at < STATE_BYTES; at += chunk.length) {
            in.readFully(chunk);
            state.putBytes(at, chunk);
        }
    }
}
