package io.kestrel.examples.venue;

import java.io.IOException;
import java.util.function.Function;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.core.write.WriteRequest;

/**
 * Passes a FIX connection's writes through its session's store, which lets them go only once they are on disk. They also go
 * one at a time, so the connection needs no {@link SerialWriteFilter}.
 */
final class CommittedWriteFilter extends IoFilterAdapter {
    private final Function<IoSession, GroupCommitStore> storeOf;

    CommittedWriteFilter(Function<IoSession, GroupCommitStore> storeOf) {
        this.storeOf = storeOf;
    }

    @Override
    public void filterWrite(NextFilter next, IoSession connection, WriteRequest request) throws IOException {
        storeOf.apply(connection).whenCommitted(() -> next.filterWrite(connection, request));
    }
}
