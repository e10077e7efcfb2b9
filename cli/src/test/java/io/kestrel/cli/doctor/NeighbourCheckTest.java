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
    void usualSendBufferIsFilledByTwoDeadHosts() throws IOException {
        Diagnosis diagnosis = diagnose(212_992, 3);

        assertThat(diagnosis.seen()).contains("2 dead hosts");
        assertThat(diagnosis.remedy()).contains("wmem_max=4194304");
    }

    @Test
    void tableIsCalledTooSmallOnceItIsHalfFull() throws IOException {
        assertThat(diagnose(4 << 20, 511).level()).isEqualTo(Diagnosis.Level.OK);
        assertThat(diagnose(4 << 20, 512).remedy()).contains("gc_thresh3=16384");
    }

    private Diagnosis diagnose(int sendBufferBytes, int neighbours) throws IOException {
        write("net/arp", "heading\n" + "entry\n".repeat(neighbours));
        write("sys/net/core/wmem_max", sendBufferBytes + "\n");
        write("sys/net/ipv4/neigh/default/gc_thresh3", "1024\n");
        write("sys/net/ipv4/neigh/default/unres_qlen_bytes", "212992\n");
        return new NeighbourCheck(proc).diagnosis();
    }

    private void write(String name, String text) throws IOException {
        Files.createDirectories(proc.resolve(name).getParent());
        Files.writeString(proc.resolve(name), text);
    }
}
