package io.kestrel.client.publish;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CreditTest {
    private static final long MS = 1_000_000;

    @ParameterizedTest
    @CsvSource({"10, 1048576", "400, 2048"})
    void earlierLeadersCutEndsOnlyWhileAnswersComePromptly(long queuedMs, long creditBytes) {
        Credit credit = new Credit(1000);
        credit.onGranted(2048);
        credit.onNewSession(0);
        credit.onGranted(1 << 20);

        for (long nowNs = 0; nowNs < 5000 * MS; nowNs += MS) {
            credit.relaxCut(queuedMs * MS, nowNs);
        }

        assertThat(credit.bytes()).isEqualTo(creditBytes);
    }
}
