package io.kestrel.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.client.Delivery;
import io.kestrel.client.Subscription;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;

/** A delivered message that compares by value. Each character of the payload is one byte. */
record Entry(long position, int client, long seq, long timeNs, String payload) {
    static Entry of(Delivery message) {
        return new Entry(message.position(), message.client(), message.seq(), message.timeNs(), text(message.bytes()));
    }

    /** The messages that a {@code sub --json} has printed. */
    static List<Entry> all(Run sub) {
        return all(sub.json());
    }

    static List<Entry> all(List<JsonNode> lines) {
        return lines.stream()
                .filter(line -> !line.has("event"))
                .map(line -> new Entry(
                        line.get("position").asLong(),
                        line.get("client").asInt(),
                        line.get("seq").asLong(),
                        line.get("time").asLong(),
                        text(Base64.getDecoder().decode(line.get("payload").asText()))))
                .toList();
    }

    static List<Entry> take(Subscription subscription, int count) {
        return IntStream.range(0, count)
                .mapToObj(_ -> of(subscription.next(Run.PATIENCE).orElseThrow()))
                .toList();
    }

    static String text(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }
}
