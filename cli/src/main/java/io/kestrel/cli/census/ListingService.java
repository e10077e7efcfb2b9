package io.kestrel.cli.census;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.kestrel.server.Node;
import io.kestrel.server.census.ClientRow;
import io.kestrel.server.census.ReaderRow;
import io.kestrel.server.relay.Relay;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Secret;
import io.kestrel.transport.TokenBucket;
import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.agrona.concurrent.NanoClock;

/** Answers {@link ListingClient}s on a node or relay. It belongs to the thread that serves metrics, which no message passes through. */
public final class ListingService {
    private static final long CHALLENGE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(10);

    /** A list of thousands leaves about a megabyte of garbage. */
    private static final int LISTS_PER_SECOND = 10;

    /** An HTTP status code, and the body. That of an error is a clause for the operator. */
    public record Answer(int status, byte[] body) {}

    private interface Body {
        void write(DataOutput out) throws IOException;
    }

    private final Key key;
    private final LongPredicate isRevoked;
    private final Supplier<Optional<List<ClientRow>>> clients;
    private final Supplier<List<ReaderRow>> readers;
    private final NanoClock clock;
    private final TokenBucket lists;

    /** A challenge is the time plus this, so that it expires, and is of no use with another process. */
    private final long challengeOffset = new SecureRandom().nextLong();

    /** @param key a node's or a relay's */
    ListingService(
            Key key,
            LongPredicate isRevoked,
            Supplier<Optional<List<ClientRow>>> clients,
            Supplier<List<ReaderRow>> readers,
            NanoClock clock) {
        this.key = key;
        this.isRevoked = isRevoked;
        this.clients = clients;
        this.readers = readers;
        this.clock = clock;
        this.lists = new TokenBucket(LISTS_PER_SECOND, LISTS_PER_SECOND, clock.nanoTime());
    }

    public static ListingService of(Node node, Key key) {
        return new ListingService(key, node::isRevoked, node.clients()::rows, node.readers()::rows, System::nanoTime);
    }

    public static ListingService of(Relay relay) {
        return new ListingService(
                relay.key(), relay::isRevoked, Optional::empty, relay.readers()::rows, System::nanoTime);
    }

    /** Null if the path is not one of this service's. */
    public Answer answer(String path, String query) {
        return switch (path) {
            case ListingRequest.CHALLENGE_PATH -> ok(this::writeChallenge);
            case ListingRequest.PATH ->
                ListingRequest.parse(query)
                        .map(this::answer)
                        .orElseGet(() -> error(HTTP_BAD_REQUEST, "it does not understand the request"));
            default -> null;
        };
    }

    private void writeChallenge(DataOutput out) throws IOException {
        out.writeLong(clock.nanoTime() + challengeOffset);
        out.writeBoolean(isRelay());
        out.writeLong(key.grant().keyId());
        out.writeInt(key.grant().firstClient());
        out.writeInt(key.grant().lastClient());
    }

    private Answer answer(ListingRequest request) {
        Grant admin = request.admin();
        Secret secret =
                isRelay() ? ListingRequest.secretAtRelay(key, admin) : ListingRequest.secretAtNodes(key.issue(admin));
        long ageNs = clock.nanoTime() + challengeOffset - request.challenge();
        if (request.tag() != request.tagUnder(secret) || ageNs < 0 || ageNs > CHALLENGE_LIFETIME_NS) {
            return error(HTTP_FORBIDDEN, "it does not accept this key");
        }
        if (isRevoked.test(admin.keyId())) {
            return error(HTTP_FORBIDDEN, "this key has been revoked");
        }
        return switch (request.kind()) {
            case CLIENTS -> limited(this::listClients);
            case READERS -> limited(() -> ok(out -> writeList(out, readers.get(), row -> row::write)));
            case RELAY_SECRET ->
                isRelay() ? error(HTTP_CONFLICT, "it is no node") : relaySecret(admin, request.relay());
        };
    }

    private Answer relaySecret(Grant admin, Grant relay) {
        Secret secret = ListingRequest.secretAtRelay(key.issue(relay), admin);
        return new Answer(
                HTTP_OK, ListingRequest.wrappingSecret(key.issue(admin)).wrap(secret));
    }

    private Answer limited(Supplier<Answer> answer) {
        if (lists.available(clock.nanoTime()) == 0) {
            return error(HTTP_UNAVAILABLE, "it is being asked for over " + LISTS_PER_SECOND + " lists a second");
        }
        lists.spend(1);
        return answer.get();
    }

    private boolean isRelay() {
        return key.grant().role() == Grant.Role.RELAY;
    }

    private Answer listClients() {
        long timeNs = clock.nanoTime();
        Optional<List<ClientRow>> rows = clients.get();
        if (rows.isEmpty()) {
            return error(HTTP_CONFLICT, "it does not lead");
        }
        return ok(out -> {
            out.writeLong(timeNs);
            writeList(out, rows.orElseThrow(), row -> row::write);
        });
    }

    private static <T> void writeList(DataOutput out, List<T> rows, Function<T, Body> bodyOf) throws IOException {
        out.writeInt(rows.size());
        for (T row : rows) {
            bodyOf.apply(row).write(out);
        }
    }

    private static Answer ok(Body body) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            body.write(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new Answer(HTTP_OK, bytes.toByteArray());
    }

    private static Answer error(int status, String why) {
        return new Answer(status, why.getBytes(StandardCharsets.US_ASCII));
    }
}
