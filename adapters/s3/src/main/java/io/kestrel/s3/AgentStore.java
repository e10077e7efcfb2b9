package io.kestrel.s3;

import io.kestrel.archive.cold.Store;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An {@link S3Store} in a child process. The client library allocates for every request, and in a node that would bring
 * collections, each of which stops the threads that messages wait for. The child is started when first needed, and
 * again if it dies, or if a sweep of the temporary folder removes its socket.
 */
public final class AgentStore implements Store {
    /** Debuggers, profilers and JMX. They are meant for the node, and a second process could not have their ports. */
    private static final String TOOL_FLAGS =
            "(?<!\\S)-(agentlib|agentpath|javaagent|Xrun|Dcom\\.sun\\.management)(\"[^\"]*\"|'[^']*'|\\S)*";

    private static final long PACER_WAIT_NS = TimeUnit.MICROSECONDS.toNanos(100);

    /** Twice the time that the client allows for one attempt. */
    private static final Duration CALL_DEADLINE = Duration.ofMinutes(10);

    private final AgentWatchdog watchdog;
    private final String location;
    private final List<String> command;
    private final boolean isOnThisHost;

    @SuppressWarnings("ThreadLocalUsage") // a node keeps its few stores for as long as its threads live
    private final ThreadLocal<Call> calls = new ThreadLocal<>();

    private volatile IntUnaryOperator pacer = IntUnaryOperator.identity();
    private Process agent;
    private Path socket;
    private boolean closed;

    /** As for {@link S3Store}. */
    public AgentStore(String location, String endpoint) {
        this(location, endpoint, "");
    }

    public AgentStore(String location, String endpoint, String profile) {
        this(location, endpoint, profile, CALL_DEADLINE);
    }

    AgentStore(String location, String endpoint, String profile, Duration callDeadline) {
        this.watchdog = new AgentWatchdog(callDeadline);
        this.location = S3Store.describe(location, endpoint);
        this.isOnThisHost = endpoint.matches("https?://(localhost|127\\.[\\d.]+)([:/].*)?");
        this.command = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                "-XX:+DisplayVMOutputToStderr",
                "-XX:+ExitOnOutOfMemoryError",
                "-Xlog:disable",
                "-Xmx256m",
                "-XX:MaxDirectMemorySize=8g",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + System.getProperty("java.io.tmpdir"),
                "--class-path=" + System.getProperty("java.class.path"),
                Agent.class.getName(),
                location,
                endpoint,
                profile);
    }

    @Override
    public void put(String name, UnsafeBuffer from, int length) {
        ask(Call.Kind.PUT, name, 0, from, length);
    }

    @Override
    public int get(String name, long offset, UnsafeBuffer into, int length) {
        return ask(Call.Kind.GET, name, offset, into, length).length;
    }

    @Override
    public List<String> list(String after, int limit) {
        return ask(Call.Kind.LIST, after, 0, null, limit).text.lines().toList();
    }

    @Override
    public String location() {
        return location;
    }

    @Override
    public void delete(String name) {
        ask(Call.Kind.DELETE, name, 0, null, 0);
    }

    @Override
    public void requireUnlocked(String name) {
        ask(Call.Kind.REQUIRE_UNLOCKED, name, 0, null, 0);
    }

    @Override
    public void deleteInOrder(List<String> names) {
        ask(Call.Kind.DELETE_IN_ORDER, String.join("\n", names), 0, null, 0);
    }

    @Override
    public void paceUploads(IntUnaryOperator newPacer) {
        pacer = isOnThisHost ? pacer : newPacer;
    }

    @Override
    public synchronized void close() {
        closed = true;
        endAgent();
    }

    /** An agent that was killed outright has left its socket and the folder around it. */
    private void endAgent() {
        if (agent != null) {
            agent.destroy();
        }
        if (socket != null && socket.getParent() != null) {
            boolean _ = socket.toFile().delete();
            boolean _ = socket.getParent().toFile().delete();
        }
    }

    private Call ask(Call.Kind kind, String name, long offset, UnsafeBuffer buffer, int length) {
        Call call = calls.get();
        watchdog.onCalled();
        try {
            if (call == null || !call.channel.isOpen()) {
                call = new Call(SocketChannel.open(UnixDomainSocketAddress.of(socket())));
                calls.set(call);
            }
            exchange(call, kind, name, offset, buffer, length);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot reach the process that runs the S3 client: " + e.getMessage(), e);
        } finally {
            watchdog.onReturned();
        }
        if (call.kind == Call.Kind.FAILED) {
            throw new UncheckedIOException(call.text, new IOException(call.text));
        }
        return call;
    }

    private void exchange(Call call, Call.Kind kind, String name, long offset, UnsafeBuffer buffer, int length)
            throws IOException {
        try {
            call.send(kind, offset, length, name);
            if (kind == Call.Kind.PUT) {
                call.write(buffer.byteBuffer().slice(0, length));
            }
            for (call.receive(); call.kind == Call.Kind.PERMIT; call.receive()) {
                call.send(Call.Kind.DONE, 0, awaitPermit(call.length), "");
            }
            if (call.length > 0) {
                call.read(buffer.byteBuffer().slice(0, call.length));
            }
        } catch (IOException e) {
            call.channel.close();
            throw e;
        }
    }

    private int awaitPermit(int wantedBytes) {
        int bytes;
        while ((bytes = pacer.applyAsInt(wantedBytes)) == 0) {
            LockSupport.parkNanos(PACER_WAIT_NS);
        }
        return bytes;
    }

    /** Credentials, proxies and trust stores may be given as properties. On a command line, anyone could read them. */
    private static void sendProperties(DataOutputStream toAgent) throws IOException {
        for (String name : System.getProperties().stringPropertyNames()) {
            if (name.matches("(aws|https?|javax\\.net|java\\.net)\\..+|socks.+")) {
                toAgent.writeUTF(name);
                toAgent.writeUTF(System.getProperty(name));
            }
        }
        toAgent.writeUTF("");
        toAgent.flush();
    }

    private synchronized Path socket() throws IOException {
        if (closed) {
            throw new IOException("the node is stopping");
        }
        if (agent == null || !agent.isAlive() || Files.notExists(socket)) {
            endAgent();
            ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
            for (String variable : List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS")) {
                builder.environment().computeIfPresent(variable, (_, flags) -> flags.replaceAll(TOOL_FLAGS, ""));
            }
            agent = builder.start();
            try {
                watchdog.watch(agent);
            } catch (OutOfMemoryError noThread) {
                agent.destroyForcibly();
                agent = null;
                throw new IOException(noThread.getMessage(), noThread);
            }
            sendProperties(new DataOutputStream(agent.getOutputStream()));
            socket = Path.of(new String(agent.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip());
        }
        return socket;
    }
}
