package io.kestrel.server.replication;

import io.kestrel.client.status.AdminChange;
import io.kestrel.client.status.AdminChange.Verdict;
import io.kestrel.consensus.KeyCaps;
import io.kestrel.consensus.Membership;
import io.kestrel.consensus.Quorum;
import io.kestrel.consensus.ReplicatedState;
import io.kestrel.log.Appender;
import io.kestrel.log.ClusterVersion;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.server.runtime.SharedCaps;
import io.kestrel.server.status.AdminService;
import io.kestrel.server.status.StatusService;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's part in raising the {@link ClusterVersion} and in capping keys. It rules only once a majority has confirmed it since it was
 * first asked, and while no such record is in doubt, so that "done" is true of the committed log.
 */
final class LeaderAdmin implements AdminService.Authority {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderAdmin.class);

    private final NodeContext node;
    private final ReplicatedState state;
    private final Quorum quorum;
    private final StatusService.ReadIndex readIndex;
    private final Predicate<Consumer<Appender>> log;

    /** By slot, the newest version that both this node and that member's present incarnation have. */
    private final int[] versions = new int[Membership.SLOTS];

    /** @param log appends a record, or returns false if the log can take none just now */
    LeaderAdmin(
            NodeContext node,
            ReplicatedState state,
            Quorum quorum,
            StatusService.ReadIndex readIndex,
            Predicate<Consumer<Appender>> log) {
        this.node = node;
        this.state = state;
        this.quorum = quorum;
        this.readIndex = readIndex;
        this.log = log;
    }

    void onReport(int slot, int commonVersion) {
        versions[slot] = commonVersion;
    }

    @Override
    public Verdict decide(AdminChange change, long capsRevision, long askerKeyId, long askedNs, long nowNs) {
        if (readIndex.confirmedNs(nowNs) < askedNs
                || state.version().isChanging()
                || state.keyCaps().isChanging()) {
            return Verdict.NONE;
        }
        return switch (change.kind()) {
            case NOTHING -> Verdict.DONE;
            case RAISE_VERSION -> raise(change.amount(), askerKeyId, askedNs);
            case CAP_KEY -> cap(change, capsRevision, askerKeyId);
        };
    }

    /** A member that is down may have gone back to the earlier release. So each, standbys too, must answer a heartbeat that is later than the request. */
    private Verdict raise(int version, long askerKeyId, long askedNs) {
        if (state.version().inForce() >= version) {
            return Verdict.DONE;
        }
        boolean canAllFollow = IntStream.range(0, Membership.SLOTS)
                .filter(slot -> slot != node.slot() && node.members().isMember(slot))
                .allMatch(slot ->
                        versions[slot] >= version && quorum.progress(slot).echoNs() >= askedNs);
        if (!canAllFollow) {
            return Verdict.MEMBER_CANNOT_FOLLOW;
        }
        if (log.test(appender -> state.version().append(appender, version))) {
            LOG.info("Key {} raises the cluster's version to {}", HexFormat.of().toHexDigits(askerKeyId), version);
        }
        return Verdict.NONE;
    }

    /** The revision keeps a late copy of one request from undoing the next. */
    private Verdict cap(AdminChange asked, long capsRevision, long askerKeyId) {
        KeyCaps caps = state.keyCaps();
        SharedCaps shared = new SharedCaps(node.key(), caps.inForce());
        AdminChange change =
                shared.nextStep(asked, caps.isFull(), state::isRevokedForGood).orElse(null);
        if (change == null) {
            return Verdict.DONE;
        }
        if (caps.isFull() && !shared.findsPlaceFor(asked, state::isRevokedForGood)) {
            return Verdict.TOO_MANY_CAPS;
        }
        if (capsRevision == caps.inForce().revision()
                && log.test(appender -> caps.append(appender, change.keyId(), change.amount()))) {
            LOG.info(
                    "Key {} sets the cap of key {} to {}",
                    HexFormat.of().toHexDigits(askerKeyId),
                    HexFormat.of().toHexDigits(change.keyId()),
                    change.amount() == 0 ? "none" : change.amount() + " bytes a second");
        }
        return Verdict.NONE;
    }
}
