package io.kestrel.examples.venue;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.stream.Collectors;
import org.apache.mina.core.buffer.IoBuffer;
import org.apache.mina.core.filterchain.IoFilter;
import org.apache.mina.core.filterchain.IoFilterAdapter;
import org.apache.mina.core.session.DummySession;
import org.apache.mina.core.session.IoSession;
import org.apache.mina.core.write.WriteRequest;
import org.apache.mina.filter.codec.ProtocolCodecException;
import org.apache.mina.filter.codec.ProtocolCodecFilter;
import org.apache.mina.filter.codec.ProtocolEncoderOutput;
import org.apache.mina.filter.codec.demux.DemuxingProtocolCodecFactory;
import org.junit.jupiter.api.Test;
import quickfix.mina.message.FIXMessageEncoder;

class SerialWriteFilterTest {
    @Test
    void bothOfTwoOverlappingWritesAreSent() throws InterruptedException {
        assertThat(overlapWrites(new SerialWriteFilter())).isEqualTo("resend" + "report");
    }

    /** If this fails after an upgrade of MINA, the filter may no longer be needed. */
    @Test
    void encoderLosesOneOfTwoOverlappingWritesWithoutTheFilter() throws InterruptedException {
        assertThat(overlapWrites(new IoFilterAdapter())).isEqualTo("report");
    }

    /** One thread encodes a report just as another has queued a resend. Returns the bytes that then wait to be sent. */
    private static String overlapWrites(IoFilter filter) throws InterruptedException {
        DummySession connection = new DummySession();
        List<WriteRequest> queued = new CopyOnWriteArrayList<>();
        Semaphore resent = new Semaphore(0);
        Thread reporter = new Thread(() -> connection.write("report"));
        FIXMessageEncoder encoder = new FIXMessageEncoder() {
            @Override
            public void encode(IoSession session, Object message, ProtocolEncoderOutput out)
                    throws ProtocolCodecException {
                super.encode(session, message, out);
                if (message.equals("report")) {
                    resent.acquireUninterruptibly();
                }
            }
        };
        connection.getFilterChain().addLast("socket", new IoFilterAdapter() {
            @Override
            public void filterWrite(NextFilter next, IoSession session, WriteRequest request) {
                queued.add(request);
                if (queued.size() == 1) {
                    reporter.start();
                    while (!resent.hasQueuedThreads() && reporter.getState() != Thread.State.BLOCKED) {
                        Thread.onSpinWait();
                    }
                }
            }
        });
        DemuxingProtocolCodecFactory codec = new DemuxingProtocolCodecFactory();
        codec.addMessageEncoder(String.class, encoder);
        connection.getFilterChain().addLast("codec", new ProtocolCodecFilter(codec));
        connection.getFilterChain().addLast("writes", filter);

        connection.write("resend");
        resent.release();
        reporter.join();
        return queued.stream()
                .map(request ->
                        US_ASCII.decode(((IoBuffer) request.getMessage()).buf()).toString())
                .collect(Collectors.joining());
    }
}
