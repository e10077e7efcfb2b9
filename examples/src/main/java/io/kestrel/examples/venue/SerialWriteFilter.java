package io.kestrel.examples.venue;

import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.core.write.WriteRequest;

/** Lets one thread at a time write to a FIX connection. QuickFIX/J resends outside its own lock; see journal/fix-gateway.md. */
final class SerialWriteFilter extends IoFilterAdapter {
    @Override
    public synchronized void filterWrite(NextFilter next, IoSession connection, WriteRequest request) {
        next.filterWrite(connection, request);
    }
}
