package io.kestrel.client.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.client.Cluster;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Setting;
import io.kestrel.client.Settings;
import io.kestrel.transport.Address;
import io.kestrel.transport.Impairment;
import io.kestrel.transport.Network;
import io.kestrel.transport.os.ImpairedNetwork;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterFileTest {
    private static final List<String> NODES = List.of("localhost:7000", "127.0.0.1:7020", "127.0.0.2:7000");

    @TempDir
    Path folder;

    private Path file() {
        return folder.resolve(ClusterFile.NAME);
    }

    @Test
    void nodesCompareEverySettingButThoseOfGatewaysAndThoseThatInjectFaults() {
        List<String> names =
                new ArrayList<>(SettingsTable.describe(Settings.defaults(2)).keySet());
        names.removeAll(List.of(
                "loss", "duplication", "reordering", "delay", "jitter", "isolation_switch", "founding_version"));
        names.remove("publish_relay");

        assertThat(Setting.values()).extracting(Setting::key).containsExactlyInAnyOrderElementsOf(names);
    }

    @ParameterizedTest
    @CsvSource({"windows-1252", "UTF-16"})
    void fileInAnotherEncodingIsRefusedForThatReason(Charset encoding) throws IOException {
        ClusterFile.write(file(), 1, NODES, List.of(), Map.of());
        Files.writeString(file(), "# Zürich\n" + Files.readString(file()), encoding);

        assertThatThrownBy(() -> ClusterFile.read(file())).hasMessageContaining("UTF-8");
    }

    @Test
    void whatIsWrittenIsReadBack() {
        Map<String, String> settings = Map.of("segment", "1MiB", "mtu", "9000", "loss", "1%", "delay", "1.5ms");
        ClusterFile.write(file(), -2, NODES, List.of("127.0.0.1:7040"), settings);
        Cluster cluster = ClusterFile.read(file());
        assertThat(cluster.id()).isEqualTo(-2);
        assertThat(cluster.nodes().stream().map(Address::toString))
                .containsExactly("127.0.0.1:7000", "127.0.0.1:7020", "127.0.0.2:7000");
        assertThat(cluster.relays()).containsExactly(Address.of(0x7F00_0001, 7040));
        assertThat(cluster.settings().segmentBytes()).isEqualTo(1 << 20);
        assertThat(cluster.settings().mtu()).isEqualTo(9000);
        assertThat(cluster.settings().impairment()).isEqualTo(new Impairment(0.01, 0, 0, 1_500_000, 0));
        assertThat(Hosts.sharedMemoryFolder(cluster)).hasToString("/dev/shm/kestrel-fffffffffffffffe");
        try (Network network = Hosts.of(cluster).networks().get()) {
            assertThat(network).isInstanceOf(ImpairedNetwork.class);
        }
    }

    @Test
    void theCommentsAreTheDefaults() throws IOException {
        ClusterFile.write(file(), 1, NODES, List.of(), Map.of());
        Settings defaults = Settings.defaults(Runtime.getRuntime().availableProcessors());
        assertThat(ClusterFile.read(file()).settings()).isEqualTo(defaults);
        Files.writeString(file(), Files.readString(file()).replaceAll("(?m)^# (\\w+ = )", "$1"));
        assertThat(Files.readString(file())).contains("\nsegment = ");
        assertThat(ClusterFile.read(file()).settings()).isEqualTo(defaults);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            segmnt = "1MiB"           | 'segmnt' is not a setting
            segment = "3MiB"          | a power of two
            segment = "512KiB"        | from 1MiB to 256MiB
            terms = 32                | terms times segment
            session_window = "64KiB"  | from 256KiB
            mtu = 575                 | from 576 to 65000
            lanes = "many"            | from 1 to 9
            election_timeout = 30     | '30' is not a duration
            loss = 2                  | is not a share
            expire_by_size = "yes"    | true or false
            disk_budget = "100MB"     | disk_budget must hold
            disk_budget = "320MiB"    | disk_budget must hold 6 segments
            mtu = = 1                 | not valid TOML
            [setings]                 | 'setings' is unknown
            """)
    void aBadLineIsExplained(String line, String explanation) throws IOException {
        ClusterFile.write(file(), 1, NODES, List.of(), Map.of());
        Files.writeString(file(), Files.readString(file()) + line + "\n");
        assertThatThrownBy(() -> ClusterFile.read(file()))
                .isInstanceOf(KestrelException.class)
                .hasMessageContainingAll(file().toString(), explanation);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            a:7000 b:7000              | name 3 or 5
            a:7000 a:7019 b:7000       | would share ports
            a:7000 b:7000 c            | write HOST:PORT
            a:7000 b:7000 c:65530      | choose a lower one
            a:7000 b:7000 0.0.0.0:7000 | cannot be called
            """)
    void badMembersAreNeverWritten(String nodes, String explanation) {
        assertThatThrownBy(() -> ClusterFile.write(file(), 1, List.of(nodes.split(" ")), List.of(), Map.of()))
                .isInstanceOf(KestrelException.class)
                .hasMessageContaining(explanation);
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void twoNamesOfOneHostMayNotSharePorts() {
        ClusterFile.write(
                file(), 1, List.of("localhost:7000", "127.0.0.1:7010", "127.0.0.1:7100"), List.of(), Map.of());
        assertThatThrownBy(() -> ClusterFile.read(file())).hasMessageContaining("would share ports");
    }

    @Test
    void nameThatStillHasAnAddressWhichAnotherNodeWasGivenStopsNobody() {
        ClusterFile.write(file(), 1, List.of("a:7000", "b:7000", "gone:7000"), List.of(), Map.of());
        HostNames names = new HostNames(name -> name.equals("a") ? 0x0A00_0001 : 0x0A00_0002, Duration.ofHours(1));

        assertThat(ClusterFile.read(file(), names).nodes()).hasSize(3);
    }

    @Test
    void aMissingFileSaysHowToMakeOne() {
        assertThatThrownBy(() -> ClusterFile.read(file())).hasMessageContaining("kestrel init");
    }

    @Test
    void noBreakSpacesCountAsSpacesExceptInsideStrings(@TempDir Path pasted) throws IOException {
        Path saved = pasted.resolve(ClusterFile.NAME);
        ClusterFile.write(
                saved,
                1,
                List.of("127.0.0.1:7000", "127.0.0.1:7020", "127.0.0.1:7040"),
                List.of(),
                Map.of("shared_memory", "/a\u00A0b"));
        Cluster clean = ClusterFile.read(saved);

        Files.writeString(saved, Files.readString(saved).replace(' ', '\u00A0'));

        assertThat(ClusterFile.read(saved)).isEqualTo(clean);
        assertThat(clean.settings().sharedMemory()).isEqualTo("/a\u00A0b");
    }
}
