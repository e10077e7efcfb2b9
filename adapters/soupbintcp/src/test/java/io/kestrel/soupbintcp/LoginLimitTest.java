package io.kestrel.soupbintcp;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoginLimitTest {
    private static final long MS = 1_000_000;
    private static final InetAddress GUESSER = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress OTHER = InetAddress.ofLiteral("192.0.2.2");

    private final LoginLimit limit = new LoginLimit();

    @Test
    void guesserGetsOneTryASecondAndLocksNobodyElseOut() {
        long tries = LongStream.range(0, 10_500)
                .filter(ms -> limit.allows(GUESSER, "gw", false, ms * MS))
                .count();

        assertThat(tries).isEqualTo(LoginLimit.AT_ONCE + 10);
        assertThat(limit.allows(GUESSER, "gw", true, 10_500 * MS)).isFalse();
        assertThat(limit.allows(GUESSER, "feed", true, 10_500 * MS)).isTrue();
        assertThat(limit.allows(OTHER, "gw", true, 10_500 * MS)).isTrue();
        assertThat(limit.allows(GUESSER, "gw", true, 11_500 * MS)).isTrue();
    }

    @Test
    void rightPasswordsAreNotCounted() {
        assertThat(LongStream.range(0, 1000)).allMatch(_ -> limit.allows(OTHER, "gw", true, 0));
    }
}
