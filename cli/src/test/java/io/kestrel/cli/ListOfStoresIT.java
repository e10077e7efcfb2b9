package io.kestrel.cli;

import static io.kestrel.cli.Archives.SMALL_DISK;
import static io.kestrel.cli.Archives.files;
import static io.kestrel.cli.Archives.publish;
import static io.kestrel.cli.Archives.verify;
import static io.kestrel.cli.Tampering.SEGMENT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.Outcome;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cold tier of a folder and a bucket, with real processes and an S3 server. */
class ListOfStoresIT {
    @TempDir
    Path folder;

    @TempDir
    Path s3Folder;

    @Test
    void addedBucketIsFilledMendsTheFolderAndSufficesForARestore() throws IOException {
        try (S3Proxy s3 = new S3Proxy(s3Folder);
                ProcessCluster cluster = ProcessCluster.started(
                        3, "cold_store=" + folder, "cold_endpoint=" + s3.endpoint(), SMALL_DISK)) {
            publish(cluster, 1, 14);

            setStores(cluster, "[\"" + folder + "\", \"s3://archive/orders\"]");
            cluster.run("claim-store", "--empty").succeeds();
            for (int id : cluster.ids()) {
                cluster.kill(List.of(id));
                cluster.start(id);
                cluster.awaitHealthy();
            }
            publish(cluster, 2, 8);
            awaitIntact(cluster);
            assertThat(verify(cluster).get("ranges").findValuesAsText("start")).startsWith("0", "0");
            List<Entry> stream = cluster.replay();

            Tampering.flipBit(object(folder, 2), 100, 0);
            Files.delete(object(s3.bucket, 3));
            awaitIntact(cluster);

            cluster.run("seal").succeeds();
            cluster.loseEveryDisk();
            setStores(cluster, "\"s3://archive/orders\"");
            List.of(0, 2).forEach(cluster::start);
            cluster.start(1, "--accept-loss");
            cluster.awaitHealthy();

            assertThat(cluster.replay()).isEqualTo(stream);
        }
    }

    /** Random bytes are stored as they are, so adding CRC32C's polynomial to them keeps the checksums of both the piece and the batch. */
    @Test
    void messageThatIsChangedInOneStoreUnderEveryChecksumIsServedFromTheOtherAndMended() throws IOException {
        try (S3Proxy s3 = new S3Proxy(s3Folder);
                ProcessCluster cluster = ProcessCluster.started(
                        3,
                        "cold_store=[\"" + folder + "\",\"s3://archive/orders\"]",
                        "cold_endpoint=" + s3.endpoint(),
                        SMALL_DISK);
                Kestrel kestrel = Kestrel.connect(cluster.file)) {
            // A new cluster takes no request until it has adopted the bucket, and S3 clients take seconds to start.
            cluster.pub("first\n", "--client=8", "--timeout=60s").succeeds();
            Gateway gateway = kestrel.gateway(9);
            Random random = new Random(1);
            byte[][] messages = new byte[32][16 << 10];
            for (byte[] message : messages) {
                random.nextBytes(message);
                assertThat(gateway.publish(message)).isInstanceOf(Outcome.Sequenced.class);
            }
            publish(cluster, 1, 14);
            List<Entry> stream = cluster.replay();

            byte[] stored = Files.readAllBytes(object(folder, 0));
            String text = new String(stored, ISO_8859_1);
            // A message that shares a block with padding may be packed, and timing decides which of them do.
            int at = Stream.of(messages)
                    .mapToInt(message -> text.indexOf(new String(message, ISO_8859_1)))
                    .filter(index -> index >= 0)
                    .findFirst()
                    .orElseThrow();
            ByteBuffer bytes = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
            bytes.putLong(at, bytes.getLong(at) ^ 0x1_05EC_76F1L);
            Files.write(object(folder, 0), stored);

            assertThat(cluster.replay()).isEqualTo(stream);
            awaitIntact(cluster);
            assertThat(cluster.run("leave-store", "--store=s3://archive/orders")
                            .succeeds()
                            .stdout())
                    .contains(s3.endpoint())
                    .doesNotContain(folder.toString());
        }
    }

    private static void awaitIntact(ProcessCluster cluster) {
        Run.until("both stores are intact", () -> cluster.run("verify").exitCode() == 0);
    }

    private static void setStores(ProcessCluster cluster, String value) throws IOException {
        String text = Files.readString(cluster.file);
        Files.writeString(cluster.file, text.replaceFirst("(?m)^cold_store = .*", "cold_store = " + value));
    }

    private static Path object(Path store, long segmentNumber) throws IOException {
        return files(store, "/" + HexFormat.of().toHexDigits(segmentNumber * SEGMENT) + "\\.\\d+\\.zst")
                .getFirst();
    }
}
