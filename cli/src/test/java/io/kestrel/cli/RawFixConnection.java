package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Scanner;
import java.util.regex.Pattern;

/** A FIX connection that sends exactly what a test says, and reads only when told to. Fields are written with spaces between them. */
final class RawFixConnection implements AutoCloseable {
    private static final Pattern MESSAGE = Pattern.compile("(?s).*?\\x0110=\\d{3}\\x01");

    private final Socket socket;
    private final Scanner input;
    private final List<String> received = new ArrayList<>();

    RawFixConnection(int port) {
        try {
            socket = new Socket(InetAddress.getLoopbackAddress(), port);
            socket.setSoTimeout((int) Run.PATIENCE.toMillis());
            input = new Scanner(socket.getInputStream(), ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String timestamp(Instant time) {
        return DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss").format(time.atOffset(ZoneOffset.UTC));
    }

    /** Sends the messages in one write. Each starts with its MsgType, and is given a TargetCompID and, unless it has one, a SendingTime. */
    RawFixConnection send(String... messages) {
        StringBuilder all = new StringBuilder();
        for (String fields : messages) {
            String header = " 56=VENUE " + (fields.contains(" 52=") ? "" : "52=" + timestamp(Instant.now()) + " ");
            String body = fields.replaceFirst(" ", header) + " ";
            String text = ("8=FIX.4.4 9=" + body.length() + " " + body).replace(' ', '\u0001');
            all.append(text)
                    .append(String.format(
                            Locale.ROOT, "10=%03d\u0001", text.chars().sum() % 256));
        }
        try {
            socket.getOutputStream().write(all.toString().getBytes(ISO_8859_1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return this;
    }

    /** Reads up to the next message with those fields, and returns it. */
    String await(String fields) {
        while (readNext()) {
            if (has(received.getLast(), fields)) {
                return received.getLast();
            }
        }
        throw new AssertionError("No message with " + fields + " came, only " + received, input.ioException());
    }

    RawFixConnection endOutput() throws IOException {
        socket.shutdownOutput();
        return this;
    }

    RawFixConnection awaitEnd() {
        while (readNext()) {}
        close();
        return this;
    }

    /** As {@link #awaitEnd}, but it fails if the wait merely times out. */
    void awaitHangUp() {
        if (awaitEnd().input.ioException() instanceof SocketTimeoutException) {
            throw new AssertionError("The gateway kept the connection open, after " + received);
        }
    }

    /** The messages with those fields among all that have been read. */
    List<String> received(String fields) {
        return received.stream().filter(message -> has(message, fields)).toList();
    }

    /** Ends the connection as a crash does. */
    void reset() throws IOException {
        socket.setSoLinger(true, 0);
        close();
    }

    @Override
    public void close() {
        input.close();
    }

    private boolean readNext() {
        String message = input.findWithinHorizon(MESSAGE, 0);
        return message != null && received.add(message);
    }

    private static boolean has(String message, String fields) {
        return List.of(message.split("\u0001")).containsAll(List.of(fields.split(" ")));
    }
}
