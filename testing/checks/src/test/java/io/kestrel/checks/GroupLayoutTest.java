package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The groups of one process have a thread each, and the collector mixes their objects. A field that one of them writes for every
 * message slows it whenever another uses the same cache line. That depends on chance, so this holds the layout and not the time.
 */
class GroupLayoutTest {
    @KnownIssue("slow-893")
    @ParameterizedTest
    @CsvSource({
        "io.kestrel.log.FilterTable, matches",
        "io.kestrel.client.Turns, current",
        "io.kestrel.client.GroupReader, passed",
        "io.kestrel.client.Message, position"
    })
    void fieldThatIsWrittenForEachMessageSharesNoLineWithTheObjectBefore(Class<?> type, String name)
            throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        assertThat(UnsafeApi.objectFieldOffset(field)).isGreaterThanOrEqualTo(BitUtil.CACHE_LINE_LENGTH - Long.BYTES);
    }
}
