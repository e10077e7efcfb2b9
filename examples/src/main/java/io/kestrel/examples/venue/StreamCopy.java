package io.kestrel.examples.venue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.kestrel.client.Delivery;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Subscription;
import io.kestrel.log.Filter;
import io.kestrel.log.From;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A filtered subscription that keeps what it has read in a file. A restart replays the file and then goes on in the stream. So a start does not scan
 * the whole stream, and does not depend on what has expired there.
 *
 * <p>Each line has the stream's ID, the number up to which the stream has been read, a message unless the filter left it out, and a checksum. The
 * file is never synced, as whatever a power loss cuts off is read from the stream again. One thread at a time may use a copy.
 */
final class StreamCopy {
    private static final Duration CATCH_UP_POLL = Duration.ofMillis(50);
    private static final Duration IDLE_NOTE_GAP = Duration.ofSeconds(1);

    private final Path path;
    private final Consumer<Delivery> reader;
    private final RandomAccessFile file;
    private final Subscription subscription;
    private final TroubleNotice notice;
    private long streamId;
    private long lastNumber;

    /** Gives the reader all that is in the file. */
    StreamCopy(Kestrel cluster, Filter filter, Path path, Consumer<Delivery> reader) throws IOException {
        this.path = path;
        this.reader = reader;
        notice = new TroubleNotice("The reader for " + path.getFileName());
        file = new RandomAccessFile(path.toFile(), "rw");
        file.setLength(replay());
        file.seek(file.length());
        try {
            subscription = lastNumber == 0
                    ? cluster.subscribe(From.START, filter)
                    : cluster.subscribe(From.number(lastNumber + 1), streamId, filter);
        } catch (KestrelException e) {
            throw lastNumber == 0
                    ? e
                    : new KestrelException(e.getMessage() + " If the stream no longer has what follows " + path
                            + ", reconcile with the counterparty, as examples/fix.md describes.");
        }
        streamId = subscription.streamId();
    }

    long streamId() {
        return streamId;
    }

    /** As {@link Subscription#firstPositionFrom}. */
    long firstPositionFrom(long position) {
        return subscription.firstPositionFrom(position);
    }

    /** Reads the stream until it has passed the message with that number. */
    void readThrough(long number) {
        read(number, CATCH_UP_POLL, () -> {});
    }

    /** Reads the stream, and never returns. {@code beforeWaiting} is run whenever no further message is at hand. */
    void follow(Runnable beforeWaiting) {
        read(Long.MAX_VALUE, IDLE_NOTE_GAP, beforeWaiting);
    }

    private void read(long endNumber, Duration patience, Runnable beforeWaiting) {
        while (lastNumber < endNumber) {
            Delivery message = subscription.next(Duration.ZERO).orElse(null);
            if (message == null) {
                beforeWaiting.run();
                message = subscription.next(patience).orElse(null);
                notice.update(subscription.whyNoSource().orElse(null));
            }
            long number = message == null ? subscription.lastNumber() : message.number();
            if (number > lastNumber) {
                lastNumber = number;
                append(streamId + " " + number + (message == null ? "" : " " + format(message)));
            }
            if (message != null) {
                reader.accept(message);
            }
        }
    }

    private void append(String text) {
        try {
            file.write((withChecksum(text) + "\n").getBytes(ISO_8859_1));
        } catch (IOException e) {
            throw new UncheckedIOException(path + " cannot be written (" + e.getMessage() + "); check its disk.", e);
        }
    }

    /** Returns the length of the file's sound lines. */
    private long replay() throws IOException {
        long fileBytes = file.length();
        long soundBytes = 0;
        try (BufferedReader lines = Files.newBufferedReader(path, ISO_8859_1)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                String text = line.substring(0, Math.max(0, line.lastIndexOf(' ')));
                if (soundBytes + line.length() == fileBytes || !line.equals(withChecksum(text))) {
                    break;
                }
                soundBytes += line.length() + 1;
                String[] words = text.split(" ", -1);
                streamId = Long.parseLong(words[0]);
                lastNumber = Long.parseLong(words[1]);
                if (words.length > 2) {
                    reader.accept(parse(words));
                }
            }
        }
        return soundBytes;
    }

    private static String format(Delivery message) {
        return message.position() + " " + message.nextPosition() + " " + message.client() + " " + message.seq() + " "
                + message.timeNs() + " " + Base64.getEncoder().encodeToString(message.bytes()) + " "
                + message.isTimeUncertain() + " " + message.topic();
    }

    private Delivery parse(String[] words) {
        return new Delivery(
                Long.parseLong(words[2]),
                Long.parseLong(words[3]),
                lastNumber,
                Integer.parseInt(words[4]),
                Long.parseLong(words[5]),
                Long.parseLong(words[6]),
                Base64.getDecoder().decode(words[7]),
                Boolean.parseBoolean(words[8]),
                Long.parseLong(words[9]));
    }

    private static String withChecksum(String text) {
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(ISO_8859_1));
        return text + " " + Long.toHexString(checksum.getValue());
    }
}
