package io.kestrel.cli.serve;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.cluster.LastLossFile;
import io.kestrel.log.History;
import io.kestrel.server.replica.StartMode;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LossRecordsTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastLossCountsThoughTheClusterNowHasAColdTier(boolean isPending, @TempDir Path folder) {
        Path clusterFile = folder.resolve("cluster.toml");
        History earlier = History.ORIGINAL.then(new History.Jump(4096, 10, (1L << 40) + 4096), 1, 4096);
        LastLossFile file = LastLossFile.beside(clusterFile);
        (isPending ? file.pending() : file).write(earlier);

        StartMode mode = new LossRecords(clusterFile, folder.resolve("data"), 0, true)
                .atStart(StartMode.ACCEPT_LOSS, false, false);

        assertThat(mode.lastLoss()).isEqualTo(earlier);
        assertThat(mode.lastLossIsPending()).isEqualTo(isPending);
    }
}
