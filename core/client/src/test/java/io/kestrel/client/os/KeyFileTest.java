package io.kestrel.client.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.ReadLimit;
import io.kestrel.transport.WriteLimit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class KeyFileTest {
    private final Key nodeKey = Key.found(-5, new SplittableRandom(1));

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void aKeyIsReadBackFromAFileThatOnlyItsOwnerCanRead(Grant.Role role) throws IOException {
        Key key = nodeKey.issue(new Grant(Long.MIN_VALUE, role, 3, Integer.MAX_VALUE));
        Path file = folder.resolve(KeyFile.OPERATOR);
        KeyFile.write(file, key);
        assertThat(KeyFile.read(file)).usingRecursiveComparison().isEqualTo(key);
        assertThat(Files.getPosixFilePermissions(file)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @ParameterizedTest
    @CsvSource({"12, 12", "0, -1", "4294967296, 9223372036854775807"})
    void theTopicsThatAKeyMayWriteAreReadBack(long first, long last) {
        WriteLimit limit = new WriteLimit(first, last);
        Key key = nodeKey.issue(new Grant(2, Grant.Role.PUBLISH, 12, 12, ReadLimit.NONE, limit));
        Path file = folder.resolve("broker.key");
        KeyFile.write(file, key);
        assertThat(KeyFile.read(file)).usingRecursiveComparison().isEqualTo(key);
    }

    @Test
    void aNodesKeyThatItsPeersFeedsWouldRejectIsRefused() {
        Path file = folder.resolve(KeyFile.NODE);
        KeyFile.write(file, new Key(-5, nodeKey.grant(), nodeKey.read(), nodeKey.roots()));
        assertThatThrownBy(() -> KeyFile.read(file)).hasMessageContaining("copy the key again");
    }

    @Test
    void aDamagedSecretIsNamedButNotShown() throws IOException {
        Path file = folder.resolve(KeyFile.NODE);
        KeyFile.write(file, nodeKey);
        Files.writeString(file, Files.readString(file).replace("root = \"", "root = \"x"));
        assertThatThrownBy(() -> KeyFile.read(file))
                .hasMessageContaining("'root' is missing or damaged")
                .hasMessageNotContaining(nodeKey.root().toHex());
    }
}
