package io.kestrel.cli.census;

import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Secret;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * A request for a list, with the proof that it comes from an admin key. As in HTTP's digest authentication, the caller first fetches a
 * challenge, and then sends a tag over that and the request. A relay cannot derive other keys' secrets. So it shares a secret for lists alone
 * with each admin key, which a node works out and hands to that key's holder.
 *
 * @param relay the relay whose secret is asked for; ignored for the other kinds
 */
record ListingRequest(Kind kind, long challenge, Grant admin, Grant relay, long tag) {
    static final String CHALLENGE_PATH = "/challenge";
    static final String PATH = "/list";
    static final Grant NO_RELAY = new Grant(0, Grant.Role.RELAY, 0, 0);

    private static final int WORDS = 9;

    /** The order is part of the wire format. */
    enum Kind {
        CLIENTS,
        READERS,
        RELAY_SECRET
    }

    static ListingRequest signed(Kind kind, long challenge, Grant admin, Grant relay, Secret secret) {
        long tag = new ListingRequest(kind, challenge, admin, relay, 0).tagUnder(secret);
        return new ListingRequest(kind, challenge, admin, relay, tag);
    }

    /** Empty if the query is malformed. */
    static Optional<ListingRequest> parse(String query) {
        if (query.length() != 2 * WORDS * Long.BYTES || !query.chars().allMatch(HexFormat::isHexDigit)) {
            return Optional.empty();
        }
        LongBuffer in = ByteBuffer.wrap(HexFormat.of().parseHex(query)).asLongBuffer();
        long kind = in.get();
        return kind < 0 || kind >= Kind.values().length
                ? Optional.empty()
                : Optional.of(new ListingRequest(
                        Kind.values()[(int) kind],
                        in.get(),
                        new Grant(in.get(), Grant.Role.ADMIN, (int) in.get(), (int) in.get()),
                        new Grant(in.get(), Grant.Role.RELAY, (int) in.get(), (int) in.get()),
                        in.get()));
    }

    static Secret secretAtNodes(Key admin) {
        return admin.write().derive("list");
    }

    static Secret secretAtRelay(Key relay, Grant admin) {
        return relay.write().derive("list for", admin.keyId(), admin.firstClient(), admin.lastClient());
    }

    /** A node encrypts a {@link #secretAtRelay} under this. */
    static Secret wrappingSecret(Key admin) {
        return admin.write().derive("list wrap");
    }

    String query() {
        return LongStream.concat(LongStream.of(signedWords()), LongStream.of(tag))
                .mapToObj(HexFormat.of()::toHexDigits)
                .collect(Collectors.joining());
    }

    long tagUnder(Secret secret) {
        return secret.derive("request", signedWords()).firstWord();
    }

    private long[] signedWords() {
        return new long[] {
            kind.ordinal(),
            challenge,
            admin.keyId(),
            admin.firstClient(),
            admin.lastClient(),
            relay.keyId(),
            relay.firstClient(),
            relay.lastClient()
        };
    }
}
