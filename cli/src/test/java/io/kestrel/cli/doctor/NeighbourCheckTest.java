package io.kestrel.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.cli.cluster.Diagnosis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NeighbourCheckTest {
    @TempDir
    Path proc;

    @Test
    void tableIsCalledTooSmallOnceItIsHalfFull() throws IOException {
        assertThat(diagnose(511).level()).isEqualTo(Diagnosis.Level.OK);
        assertThat(diagnose(512).remedy()).contains("gc_thresh3=16384");
    }

    private Diagnosis diagnose(int neighbours) throws IOException {
        write("net/arp", "heading\n" + "entry\n".repeat(neighbours));
        write("sys/net/ipv4/neigh/default/gc_thresh3", "1024\n");
        return new NeighbourCheck(proc).diagnosis();
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(proc.resolve(name).getParent());
        Files.writeString(proc.resolve(name), text);
    }
}
