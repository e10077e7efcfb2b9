package io.kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.log.Appender;
import io.kestrel.log.Chain;
import io.kestrel.log.Filter;
import io.kestrel.log.Frame;
import io.kestrel.log.From;
import io.kestrel.log.Geometry;
import io.kestrel.log.TermBuffers;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class CursorTest {
    @Test
    void noPollDeliversPastAnUnknownMandatoryRecord() {
        Geometry geometry = Geometry.of(4096);
        TermBuffers terms = TermBuffers.create(new UnsafeBuffer(new byte[TermBuffers.regionBytes(4096, 1)]), 4096);
        Chain chain = new Chain(geometry);
        chain.startAt(geometry.strideBytes());
        Appender appender = new Appender(geometry, terms, chain, null, () -> 0, 1);
        appender.claim(Frame.MESSAGE, 1, 1, 1);
        appender.claim(Frame.FIRST_OPTIONAL - 1, 1, 2, 9);
        appender.claim(Frame.MESSAGE, 1, 3, 1);
        appender.flush();
        List<Long> delivered = new ArrayList<>();
        Subscriber.Handler handler = message -> delivered.add(message.seq());
        Cursor cursor = new Cursor(From.START, Filter.ALL, null);

        assertThatThrownBy(() -> cursor.beginBatches(
                        chain.batch().buffer(),
                        geometry.strideBytes(),
                        chain.batch().length(),
                        handler))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining("a record of type 127");
        assertThat(cursor.isInBatch()).isTrue();
        assertThatThrownBy(() -> cursor.deliver(handler)).isInstanceOf(KestrelException.class);
        assertThat(delivered).containsExactly(1L);
    }
}
