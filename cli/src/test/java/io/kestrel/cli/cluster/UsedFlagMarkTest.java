package io.kestrel.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UsedFlagMarkTest {
    @Test
    void flagCountsOnAFolderThatWasRestoredWithAnotherClusterFile(
            @TempDir Path service, @TempDir Path byHand, @TempDir Path lost, @TempDir Path restored) {
        new UsedFlagMark(byHand.resolve("cluster.toml"), lost, 0).set(0);
        UsedFlagMark atNextStart = new UsedFlagMark(byHand.resolve("cluster.toml"), restored, 0);
        assertThat(atNextStart.isSetFor(0)).isTrue();

        new UsedFlagMark(service.resolve("cluster.toml"), restored, 0).onRestored();

        assertThat(atNextStart.isSetFor(0)).isFalse();
    }
}
