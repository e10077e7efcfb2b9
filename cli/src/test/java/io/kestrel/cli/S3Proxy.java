package io.kestrel.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An S3-compatible server on loopback, with one bucket whose objects are files. It checks signatures. */
final class S3Proxy implements AutoCloseable {
    final Path bucket;

    private final Path folder;
    private final int port = ProcessCluster.freePorts(1);
    private Run run;

    S3Proxy(Path folder) throws IOException {
        this.folder = folder;
        this.bucket = Files.createDirectories(folder.resolve("buckets/archive"));
        Files.write(
                folder.resolve("s3proxy.conf"),
                List.of(
                        "s3proxy.endpoint=" + endpoint(),
                        "s3proxy.authorization=aws-v2-or-v4",
                        "s3proxy.identity=" + System.getenv("AWS_ACCESS_KEY_ID"),
                        "s3proxy.credential=" + System.getenv("AWS_SECRET_ACCESS_KEY"),
                        "s3proxy.v4-max-non-chunked-request-size=" + (128 << 20),
                        "jclouds.provider=filesystem",
                        "jclouds.identity=unused",
                        "jclouds.credential=unused",
                        "jclouds.filesystem.basedir=" + bucket.getParent()));
        start();
    }

    String endpoint() {
        return "http://127.0.0.1:" + port;
    }

    String[] settings(String... more) {
        List<String> all = new ArrayList<>(List.of("cold_store=s3://archive/orders", "cold_endpoint=" + endpoint()));
        all.addAll(List.of(more));
        return all.toArray(String[]::new);
    }

    void start() {
        String java = Path.of(System.getProperty("java.home"), "bin/java").toString();
        String jar = Path.of("target/s3proxy.jar").toAbsolutePath().toString();
        run = new Run(
                folder,
                new ProcessBuilder(
                        java,
                        "-Xmx512m",
                        CoreSharing.compilerFlag(),
                        "-jar",
                        jar,
                        "--properties",
                        folder + "/s3proxy.conf"));
        Run.until("S3Proxy listens", this::listens);
    }

    void kill() {
        run.close();
    }

    @Override
    public void close() {
        kill();
    }

    private boolean listens() {
        try (Socket _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
