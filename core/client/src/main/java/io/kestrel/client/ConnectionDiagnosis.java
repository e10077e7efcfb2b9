package io.kestrel.client;

import io.kestrel.transport.Rejection;
import java.util.Objects;

/** Why a {@link GatewayWorker}'s connection gets no answer. The worker's thread updates it, and any thread may read it. */
final class ConnectionDiagnosis {
    static final String NOT_SENT =
            "no majority could be reached in time, or an overload or this key's cap held it back; check `kestrel status`, then retry";

    private static final String LOOKING_UP = "a retry of an old number is held up, as the leader has not"
            + " found its first copy in the archive in time; check the cold store and `kestrel verify`, then retry with the same number";

    private final Connection connection;
    private volatile Rejection rejection;
    /** What is known to keep this client from an answer, or null. */
    private volatile String cause;

    ConnectionDiagnosis(Connection connection) {
        this.connection = connection;
    }

    /** Null unless a node has turned this client away. */
    Rejection rejection() {
        return rejection;
    }

    String causeOr(String reason) {
        return Objects.requireNonNullElse(cause, reason);
    }

    /** For the worker's thread. */
    String whyNotSent() {
        return explain(NOT_SENT);
    }

    /** For the worker's thread, when a message is given up. A revocation must end the gateways before an outcome names it. */
    String explain(String reason) {
        connection.endPublishersIfRevoked();
        update();
        return causeOr(reason);
    }

    void update() {
        String outOfReach = connection.whyLeaderIsOutOfReach();
        Rejection claimed = outOfReach == null ? connection.rejection().orElse(null) : null;
        rejection = claimed;
        String obstacle = outOfReach == null && connection.requests.awaitsLookUp() ? LOOKING_UP : outOfReach;
        cause = claimed == null ? obstacle : "a node turned this client away, as " + claimed.advice();
    }
}
