package io.kestrel.cli.serve;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.os.Endpoint;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AddressWatchTest {
    private static final long FIRST = new Endpoint("10.0.0.1", 7400).resolve();
    private static final long SECOND = new Endpoint("10.0.0.2", 7400).resolve();

    @Test
    void nodeEndsOnceItsAddressIsGoneAndItsNameHasAnotherOfThisHost() {
        assertThatThrownBy(watch(SECOND, Set.of(SECOND))::check).hasMessageContainingAll("10.0.0.1", "10.0.0.2");
    }

    @Test
    void nodeStaysIfItsAddressMayReturnOrStillWorksOrItsNameIsAnotherHosts() {
        assertThatCode(watch(FIRST, Set.of(SECOND))::check).doesNotThrowAnyException();
        assertThatCode(watch(SECOND, Set.of(FIRST, SECOND))::check).doesNotThrowAnyException();
        assertThatCode(watch(SECOND, Set.of())::check).doesNotThrowAnyException();
    }

    private static AddressWatch watch(long named, Set<Long> own) {
        return new AddressWatch(FIRST, () -> named, own::contains);
    }
}
