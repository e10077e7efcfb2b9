package io.kestrel.cli.census;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Grant;
import io.kestrel.transport.Key;
import io.kestrel.transport.Secret;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ListingServiceTest {
    private static final Key NODES = Key.found(1, new Random(1));
    private static final Key ADMIN = NODES.issue(new Grant(7, Grant.Role.ADMIN, 0, 99));
    private static final Key RELAY = NODES.issue(new Grant(8, Grant.Role.RELAY, 0, 0));

    private final Set<Long> revoked = new HashSet<>();
    private long nowNs;

    @Test
    void nodeListsOnlyForAnAdminKeyThatHasNotBeenRevoked() {
        ListingService node = serviceOf(NODES);
        Key reader = NODES.issue(new Grant(7, Grant.Role.SUBSCRIBE, 0, 99));

        assertThat(status(node, request(node, ListingRequest.secretAtNodes(ADMIN))))
                .isEqualTo(200);
        assertThat(status(node, request(node, ListingRequest.secretAtNodes(reader))))
                .isEqualTo(403);
        revoked.add(7L);
        assertThat(status(node, request(node, ListingRequest.secretAtNodes(ADMIN))))
                .isEqualTo(403);
    }

    @Test
    void secretForOneRelayOpensNoOtherServer() {
        Secret secret = ListingRequest.secretAtRelay(RELAY, ADMIN.grant());

        assertThat(Stream.of(RELAY, NODES.issue(new Grant(9, Grant.Role.RELAY, 0, 0)), NODES)
                        .map(this::serviceOf)
                        .map(server -> status(server, request(server, secret))))
                .containsExactly(200, 403, 403);
    }

    @Test
    void requestThatIsRepeatedLaterOrAtAnotherNodeIsRefused() {
        ListingService node = serviceOf(NODES);
        String request = request(node, ListingRequest.secretAtNodes(ADMIN));

        assertThat(status(serviceOf(NODES), request)).isEqualTo(403);
        nowNs += TimeUnit.SECONDS.toNanos(11);
        assertThat(status(node, request)).isEqualTo(403);
    }

    @Test
    void malformedRequestsUseUpNoneOfTheTenListsOfASecond() {
        ListingService node = serviceOf(NODES);
        String request = request(node, ListingRequest.secretAtNodes(ADMIN));

        assertThat(Stream.of("", "x".repeat(144), "f".repeat(144), "0".repeat(144))
                        .map(query -> status(node, query)))
                .containsExactly(400, 400, 400, 403);
        assertThat(IntStream.range(0, 10).map(_ -> status(node, request))).containsOnly(200);
        assertThat(status(node, request)).isEqualTo(503);
    }

    private ListingService serviceOf(Key key) {
        return new ListingService(key, revoked::contains, Optional::empty, List::of, () -> nowNs);
    }

    private static String request(ListingService server, Secret secret) {
        long challenge = ByteBuffer.wrap(
                        server.answer(ListingRequest.CHALLENGE_PATH, "").body())
                .getLong();
        return ListingRequest.signed(
                        ListingRequest.Kind.READERS, challenge, ADMIN.grant(), ListingRequest.NO_RELAY, secret)
                .query();
    }

    private static int status(ListingService server, String query) {
        return server.answer(ListingRequest.PATH, query).status();
    }
}
