package io.kestrel.cli.messages;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.kestrel.cli.cluster.ClientOptions;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.Output;
import io.kestrel.cli.process.Stdout;
import io.kestrel.cli.process.Termination;
import io.kestrel.cli.process.UsageException;
import io.kestrel.client.Gateway;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import io.kestrel.client.Via;
import io.kestrel.log.Geometry;
import io.kestrel.log.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "pub",
        description = "Publish each line of stdin, and print each one's outcome in the same order.",
        footer = {
            "",
            "sequenced  It is on a majority's disks, at that position.",
            "refused    It is not in the stream and never will be, unless sent again.",
            "unknown    It may be in the stream; send the same line with the same --seq,",
            "           unless the reason says to do something else.",
            "",
            "It fences the client ID's earlier publisher. If it fails while it takes the ID",
            "over, a line's reason says when that one may have been fenced all the same.",
            "",
            "Of twins, the first copy of a number wins. One that sends other bytes under it",
            "is shut out, and gets none of its later lines in.",
            "",
            "A line ends in LF or CRLF, and a byte-order mark before the first is dropped.",
            "To send exact bytes, newlines included, use --base64.",
            "",
            "A new message has 1 to 65,526 bytes, and any other line is refused. With --seq",
            "every line of 1 byte to 64 KiB takes the next number, whatever its outcome, so",
            "the same command can safely be run again on the same input. It exits 0 only if",
            "all were sequenced.",
            "",
            "Example:",
            "  printf 'buy 100\\nsell 50\\n' | kestrel pub --client 12"
        })
public final class PubCommand implements Callable<Integer> {
    private static final int MAX_UNPRINTED = 1 << 16;
    private static final CompletableFuture<Outcome> END = CompletableFuture.completedFuture(null);

    @Mixin
    ClientOptions options;

    @Option(names = "--client", required = true, paramLabel = "ID", description = "The client ID to publish as.")
    int client;

    @Option(
            names = "--seq",
            paramLabel = "N",
            description = "The first line's number. Default: the one after the client's last; 1 for a new client.")
    Long firstSeq;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "5s",
            description = "How long a message may wait for its outcome. Default: ${DEFAULT-VALUE}.")
    Duration timeout;

    @Option(
            names = "--via",
            paramLabel = "WAY",
            defaultValue = "auto",
            description = "shm, udp, or auto (the default).")
    Via via;

    /**
     * Lets two processes send the same messages, so that the death of one costs no take-over. Off, because twins must
     * agree on every number and byte. Turn it on if they do. See journal/twins-that-differ.md.
     */
    @Option(names = "--twin", description = "Share the client ID with twins instead of fencing them. Needs --seq.")
    boolean twin;

    @Option(
            names = "--topic",
            paramLabel = "N",
            description = "Give each message that topic, a number from 0 up, by which subscribers can choose it.")
    Long topic;

    @Option(names = "--base64", description = "Each line is a message in base64, as `sub --json` prints payloads.")
    boolean base64;

    @Mixin
    Output output;

    private final BlockingQueue<CompletableFuture<Outcome>> unprinted = new ArrayBlockingQueue<>(MAX_UNPRINTED);
    private long lines;
    private long failures;
    private String firstReason;

    @Override
    public Integer call() throws InterruptedException {
        if (client < 0 || (firstSeq != null && (firstSeq < 1 || firstSeq > Long.MAX_VALUE / 2))) {
            throw new UsageException("Client IDs start at 0 and sequence numbers at 1; correct --client or --seq.");
        }
        if (topic != null && topic < 0) {
            throw new UsageException("Topics start at 0; correct --topic.");
        }
        if (twin && firstSeq == null) {
            throw new UsageException("Twins must agree on their numbers; give --seq too.");
        }
        try (Kestrel kestrel = Kestrel.connect(options.cluster(), options.key(), new Kestrel.Options(via, timeout))) {
            Gateway gateway = twin ? kestrel.twin(client) : kestrel.gateway(client);
            Thread.ofPlatform()
                    .name("stdin")
                    .daemon()
                    .start(() -> readInput(topic == null ? gateway : gateway.withTopic(topic)));
            printOutcomes();
        }
        if (failures > 0) {
            throw new KestrelException(
                    failures + " of " + lines + " lines were not confirmed, the first because " + firstReason + ".");
        }
        return 0;
    }

    /** The printer cannot tell a reader that has died from one that waits, so a failure here ends the process. */
    private void readInput(Gateway gateway) {
        try {
            requireOpenStdin();
            publishLines(gateway);
            unprinted.put(END);
        } catch (IOException e) {
            Termination.exit(Errors.report(new KestrelException("Cannot read stdin (" + e.getMessage() + ").", e)));
        } catch (InterruptedException | RuntimeException e) {
            Termination.exit(Errors.report(e));
        }
    }

    /** If the JVM starts with no descriptor 0, its file of classes gets that number. The launcher prevents that, but {@code java -jar} does not. */
    private static void requireOpenStdin() throws IOException {
        Path stdin = Path.of("/proc/self/fd/0");
        Path classes = Path.of(System.getProperty("java.home"), "lib", "modules");
        if (Files.isRegularFile(stdin) && Files.isRegularFile(classes) && Files.isSameFile(stdin, classes)) {
            throw new IOException("it is closed");
        }
    }

    private void publishLines(Gateway gateway) throws IOException, InterruptedException {
        int maxBytes = options.cluster().settings().geometry().maxPayloadBytes() - (topic == null ? 0 : Topic.BYTES);
        // A line that is cut must still be too long, and in base64 must end with a whole group of four.
        LineReader reader = new LineReader(System.in, base64 ? 4 * (maxBytes / 3 + 2) : maxBytes + 1);
        long numbered = 0;
        for (byte[] text = reader.next(); text != null; text = reader.next()) {
            byte[] line = base64 ? decode(text) : text;
            if (line == null) {
                refuse(firstSeq == null ? Outcome.NO_SEQ : firstSeq + numbered++, "the line is not base64");
            } else if (line.length == 0 || line.length > maxBytes) {
                refuse(
                        Outcome.NO_SEQ,
                        "the line is " + (line.length == 0 ? "empty" : "too long") + "; a message has 1 to "
                                + Math.min(maxBytes, Geometry.MAX_NEW_BYTES) + " bytes");
            } else if (firstSeq == null) {
                unprinted.put(gateway.publishAsync(line));
            } else {
                unprinted.put(gateway.publishAsync(firstSeq + numbered++, line));
            }
        }
    }

    /** Null if the text is not base64. */
    private static byte[] decode(byte[] text) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    private void refuse(long seq, String reason) throws InterruptedException {
        unprinted.put(CompletableFuture.completedFuture(new Outcome.Refused(seq, reason)));
    }

    private void printOutcomes() throws InterruptedException {
        Stdout out = new Stdout();
        for (CompletableFuture<Outcome> next = unprinted.take(); next != END; next = unprinted.take()) {
            switch (next.join()) {
                case Outcome.Sequenced done -> printSequenced(out, done);
                case Outcome.Refused(long seq, String reason) -> printFailure(out, seq, "refused", reason);
                case Outcome.Unknown(long seq, String reason) -> printFailure(out, seq, "unknown", reason);
            }
            lines++;
            out.endLine();
            CompletableFuture<Outcome> following = unprinted.peek();
            if (following == null || following == END || !following.isDone()) {
                out.flush();
            }
            if (out.isAbandoned()) {
                throw new KestrelException("Nothing reads the outcomes any more; check the client's last number"
                        + " before publishing the rest.");
            }
        }
    }

    private void printSequenced(Stdout out, Outcome.Sequenced done) {
        out.ascii(output.json ? "{\"seq\":" : "seq ").number(done.seq());
        out.ascii(output.json ? ",\"outcome\":\"sequenced\",\"position\":" : " sequenced at ");
        out.number(done.position());
        if (output.json) {
            out.ascii(done.duplicate() ? ",\"duplicate\":true}" : ",\"duplicate\":false}");
        } else if (done.duplicate()) {
            out.ascii(" (duplicate)");
        }
    }

    private void printFailure(Stdout out, long seq, String outcome, String reason) {
        firstReason = failures++ == 0 ? reason : firstReason;
        if (output.json) {
            out.ascii("{\"seq\":").ascii(seq == Outcome.NO_SEQ ? "null" : Long.toString(seq));
            out.ascii(",\"outcome\":\"").ascii(outcome).ascii("\",\"reason\":\"");
            out.bytes(JsonStringEncoder.getInstance().quoteAsUTF8(reason)).ascii("\"}");
        } else {
            out.ascii(seq == Outcome.NO_SEQ ? "line " + (lines + 1) : "seq " + seq);
            out.ascii(" " + outcome + ": ").ascii(reason);
        }
    }
}
