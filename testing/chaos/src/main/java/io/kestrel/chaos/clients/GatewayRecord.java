package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.log.From;
import io.kestrel.outputs.OutputBookmark;
import io.kestrel.outputs.OutputReader;
import io.kestrel.outputs.OutputView;
import io.kestrel.service.Output;
import io.kestrel.service.ServiceCopy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** What a gateway beside a copy of the service has taken, in all its lives: a line for each output, with the bookmark from which its next life resumes. */
public record GatewayRecord(Path file) {
    /** @param digest of the whole message, as the log should have it */
    public record Line(long number, long topic, long digest, boolean wasEarly, OutputBookmark bookmark) {
        private static Line parse(String text) {
            String[] words = text.split(" ");
            return new Line(
                    Long.parseLong(words[0]),
                    Long.parseLong(words[1]),
                    Long.parseLong(words[2]),
                    Boolean.parseBoolean(words[3]),
                    OutputBookmark.parse(words[4]));
        }
    }

    /** The whole lines. A kill may have cut the last one short. */
    public List<Line> lines() {
        return wholeText().lines().map(Line::parse).toList();
    }

    /** Goes on after the last whole line. */
    OutputReader resume(ServiceCopy.Setup service) {
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            channel.truncate(wholeText().length());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        List<Line> lines = lines();
        return lines.isEmpty()
                ? new OutputReader(service, From.position(0))
                : new OutputReader(service, lines.getLast().bookmark());
    }

    void append(OutputView output, OutputBookmark bookmark) {
        byte[] message = new byte[output.length() + Output.TRAILER_BYTES];
        output.buffer().getBytes(output.offset(), message);
        String line = output.number() + " " + output.topic() + " " + Diary.digest(message) + " " + output.isEarly()
                + " " + bookmark + "\n";
        try {
            Files.writeString(file, line, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String wholeText() {
        try {
            String text = Files.exists(file) ? Files.readString(file, StandardCharsets.US_ASCII) : "";
            return text.substring(0, text.lastIndexOf('\n') + 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
