package io.kestrel.cli.census;

import io.kestrel.cli.census.ListingRequest.Kind;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.HostNames;
import io.kestrel.client.os.KeyFile;
import io.kestrel.server.census.ClientRow;
import io.kestrel.server.census.ReaderRow;
import io.kestrel.transport.Address;
import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Secret;
import java.io.BufferedInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** Fetches lists from nodes and relays, over the TCP port on which each serves its metrics. Several threads may use one. */
public final class ListingClient {
    private static final int TIMEOUT_MS = 2000;
    private static final int MAX_ROWS = 1 << 20;
    private static final int MAX_ERROR_BYTES = 200;

    private interface Parser<T> {
        T read(DataInput in) throws IOException;
    }

    /** @param timeNs when they were counted, by the leader's monotonic clock */
    public record Clients(long timeNs, List<ClientRow> rows) {}

    /** @param relay null if the server is a node */
    private record Challenge(long value, Grant relay) {}

    private final Key key;

    public ListingClient(Key key) {
        if (!key.grant().mayAdminister()) {
            throw new KestrelException("This needs an admin key; pass " + KeyFile.OPERATOR + " with --key.");
        }
        this.key = key.asClient();
    }

    public Clients clients(long leader) throws IOException {
        return askNode(
                leader,
                Kind.CLIENTS,
                ListingRequest.NO_RELAY,
                in -> new Clients(in.readLong(), listOf(ClientRow::read).read(in)));
    }

    public List<ReaderRow> readersOfNode(long node) throws IOException {
        return askNode(node, Kind.READERS, ListingRequest.NO_RELAY, listOf(ReaderRow::read));
    }

    /** @param node any node that answers; it supplies the secret for the relay */
    public List<ReaderRow> readersOfRelay(long relay, long node) throws IOException {
        Challenge challenge = challenge(relay);
        if (challenge.relay == null) {
            throw new IOException("it is no relay");
        }
        byte[] wrapped = new byte[Secret.WRAPPED_BYTES];
        Secret secret = askNode(node, Kind.RELAY_SECRET, challenge.relay, in -> {
            in.readFully(wrapped);
            return ListingRequest.wrappingSecret(key).unwrap(wrapped);
        });
        if (secret == null) {
            throw new IOException("the secret for it came damaged");
        }
        return ask(
                relay,
                ListingRequest.signed(Kind.READERS, challenge.value, key.grant(), ListingRequest.NO_RELAY, secret),
                listOf(ReaderRow::read));
    }

    private <T> T askNode(long node, Kind kind, Grant relay, Parser<T> parser) throws IOException {
        return ask(
                node,
                ListingRequest.signed(
                        kind, challenge(node).value, key.grant(), relay, ListingRequest.secretAtNodes(key)),
                parser);
    }

    private static <T> T ask(long server, ListingRequest request, Parser<T> parser) throws IOException {
        return get(server, ListingRequest.PATH + "?" + request.query(), parser);
    }

    private static Challenge challenge(long server) throws IOException {
        return get(
                server,
                ListingRequest.CHALLENGE_PATH,
                in -> new Challenge(
                        in.readLong(),
                        in.readBoolean()
                                ? new Grant(in.readLong(), Grant.Role.RELAY, in.readInt(), in.readInt())
                                : null));
    }

    private static <T> Parser<List<T>> listOf(Parser<T> row) {
        return in -> {
            int count = in.readInt();
            if (count < 0 || count > MAX_ROWS) {
                throw new IOException("its answer is malformed");
            }
            List<T> rows = new ArrayList<>();
            while (rows.size() < count) {
                rows.add(row.read(in));
            }
            return rows;
        };
    }

    private static <T> T get(long server, String target, Parser<T> parser) throws IOException {
        long address = HostNames.SYSTEM.current(server);
        if (!Address.isResolved(address)) {
            throw new IOException("its name does not resolve");
        }
        HttpURLConnection call = (HttpURLConnection) URI.create("http://" + Address.toString(address) + target)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
        call.setConnectTimeout(TIMEOUT_MS);
        call.setReadTimeout(TIMEOUT_MS);
        call.setInstanceFollowRedirects(false);
        try {
            if (call.getResponseCode() == HttpURLConnection.HTTP_OK) {
                return parser.read(new DataInputStream(new BufferedInputStream(call.getInputStream())));
            }
            InputStream why = call.getErrorStream();
            throw new IOException(
                    why == null
                            ? "it answers with the status " + call.getResponseCode()
                            : new String(why.readNBytes(MAX_ERROR_BYTES), StandardCharsets.US_ASCII)
                                    .replaceAll("\\P{Print}", ""));
        } catch (EOFException e) {
            throw new IOException("its answer was cut short", e);
        } finally {
            call.disconnect();
        }
    }
}
