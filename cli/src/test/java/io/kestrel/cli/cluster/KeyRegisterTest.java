package io.kestrel.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Grant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyRegisterTest {
    private final Path folder;
    private final KeyRegister register;

    KeyRegisterTest(@TempDir Path folder) {
        this.folder = folder;
        this.register = new KeyRegister(folder.resolve("cluster.toml"));
        register.noteIssued("broker", grant(1));
    }

    @Test
    void idsThatTwoReleasesHaveGivenCopiesOfAKeyAreOneKey(@TempDir Path desk) {
        KeyRegister forked = new KeyRegister(desk.resolve("cluster.toml"));
        forked.noteRenewed("gateway", 1, new Grant(2, Grant.Role.PUBLISH, 1, 1));
        forked.noteRenewed("gateway", 1, new Grant(3, Grant.Role.PUBLISH, 1, 1));
        forked.noteRenewed("gateway", 2, new Grant(4, Grant.Role.PUBLISH, 1, 1));

        assertThat(forked.idsOfSameKey(4)).containsExactly(1L, 2L, 3L, 4L).isEqualTo(forked.idsOfSameKey(3));
    }

    @Test
    void revokedKeyStaysRevokedWhateverTheOrderOfTheLines() throws IOException {
        register.noteRevoked(1);

        reverseLines();

        assertThat(register.keys().getFirst().path("state").asText()).isEqualTo("revoked");
    }

    @Test
    void renewedKeyIsOneKeyWithOneNameWhateverTheOrderOfTheLines() throws IOException {
        register.noteRenewed("broker", 1, grant(2));
        register.noteRenewed("broker", 2, grant(3));

        reverseLines();

        assertThat(register.idOf("broker")).isEqualTo(3);
        assertThat(register.idsOfSameKey(2)).containsExactly(1L, 2L, 3L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0000000000000007", "\uFEFF0000000000000007\r\n"})
    void revocationIsAddedToAFileAsAnEditorSavedIt(String saved) throws IOException {
        RevokedKeysFile file = RevokedKeysFile.beside(register.clusterFile());
        Files.writeString(file.path(), saved);

        file.add(8);

        assertThat(file.read()).containsExactly(7, 8);
    }

    private void reverseLines() throws IOException {
        Path file = folder.resolve("issued-keys");
        Files.write(file, Files.readAllLines(file).reversed());
    }

    private static Grant grant(long keyId) {
        return new Grant(keyId, Grant.Role.PUBLISH, 12, 12);
    }
}
