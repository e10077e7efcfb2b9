package io.kestrel.server.integrity;

import io.kestrel.archive.SegmentDigest;
import io.kestrel.archive.SegmentDigester;
import io.kestrel.consensus.Membership;
import io.kestrel.server.retention.ArchiveStatus;
import io.kestrel.server.retention.LogPrefix;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds this node's seals against its peers'. A missing one is taken from any peer, and one that a majority contradicts
 * gives way, after which the scrub holds the segment itself to the new one. So a seal can cost this node its bytes, and
 * it counts only from a peer that passes the {@link PrefixCheck} in the same account. The one exception is the seal
 * before this log's start, which judges no byte on this disk, and which an empty log has nothing to check against.
 */
public final class DigestQuorum {
    private static final Logger LOG = LoggerFactory.getLogger(DigestQuorum.class);
    private static final int MAX_DISPUTES = 64;

    private final SegmentDigester digester;
    private final int id;
    private final Membership members;
    private final BooleanSupplier leads;
    private final LongSupplier durable;
    private final long[] agreedEnds;
    private final Map<Long, SegmentDigest[]> disputes = new HashMap<>();

    /** For a segment, a bit for each peer that was asked for its imprint and has none. */
    private final Map<Long, Integer> denials = new HashMap<>();

    private volatile long agreedEnd;
    private boolean needsPrefixes;

    public DigestQuorum(
            SegmentDigester digester, int id, Membership members, BooleanSupplier leads, LongSupplier durable) {
        this.durable = durable;
        this.leads = leads;
        this.digester = digester;
        this.id = id;
        this.members = members;
        this.agreedEnds = new long[Membership.SLOTS];
    }

    /** For any thread: a majority has this node's chain up to here. */
    long agreedEnd() {
        return agreedEnd;
    }

    /** What was agreed beyond that position was of a history that has been given up. */
    void forgetFrom(long changed) {
        Arrays.setAll(agreedEnds, peer -> Math.min(agreedEnds[peer], changed));
        agreedEnd = Math.min(agreedEnd, changed);
        disputes.clear();
    }

    /** Whether a peer's seal has needed that peer's prefix since the last call. */
    boolean takeNeedForPrefixes() {
        boolean needed = needsPrefixes;
        needsPrefixes = false;
        return needed;
    }

    /** @param isSharedThrough as {@link PrefixCheck#isSharedThrough} */
    void onAccount(ArchiveStatus status, BiPredicate<Long, LogPrefix> isSharedThrough) {
        SegmentDigest theirs = status.imprint();
        if (theirs == null || theirs.segment() != status.asked()) {
            onDenied(status.slot(), status.asked());
        }
        if (theirs == null) {
            return;
        }
        SegmentDigest ours = digester.read(theirs.segment());
        boolean anchors = !digester.isAnchored() && joins(status);
        boolean isAsked = theirs.segment() == status.asked() && theirs.end() <= digester.sealedEnd();
        if (theirs.equals(ours)) {
            if (anchors) {
                // A failed sync or read can leave in the catalog an imprint that the chain has not been joined to.
                digester.record(theirs);
            }
            onAgreed(status.slot(), theirs.end());
        } else if (ours == null && anchors && theirs.segment() == digester.frontier()) {
            digester.record(theirs);
        } else if (ours != null || anchors || isAsked) {
            needsPrefixes = true;
            if (!isSharedThrough.test(theirs.end(), status.prefix())) {
                digester.doubt(theirs.segment());
            } else if (ours == null) {
                digester.record(theirs);
            } else {
                onDisputed(status.slot(), ours, theirs);
            }
        }
    }

    /**
     * A later imprint would leave this node's own segments without theirs, and every peer that has those may yet be wiped.
     * The leader has them if anybody does, as the copy starts within its log. No imprint is taken before its segment
     * is on this disk, as a start would hold that against the disk.
     */
    private boolean joins(ArchiveStatus status) {
        long segment = status.imprint().segment();
        boolean noneIsBetter = status.asked() == digester.frontier() && (status.leads() || leads.getAsBoolean());
        return segment == digester.frontier()
                || (segment > digester.frontier()
                        && noneIsBetter
                        && status.imprint().end() <= durable.getAsLong());
    }

    /** A bad block may have held a record that was blank, and that no node has. */
    private void onDenied(int peer, long segment) {
        if (segment < 0 || segment >= digester.frontier()) {
            return;
        }
        if (denials.size() >= MAX_DISPUTES) {
            denials.clear();
        }
        int deniers = denials.merge(segment, Membership.setOf(peer), (some, more) -> some | more);
        if (members.hasMajorityThat(node -> node == id || Membership.contains(deniers, node))) {
            digester.rebuild(segment);
        }
        if (members.allVoters(node -> node == id || Membership.contains(deniers, node))) {
            denials.remove(segment);
            digester.giveUp(segment);
        }
    }

    private void onAgreed(int peer, long end) {
        if (end > agreedEnds[peer]) {
            agreedEnds[peer] = end;
            agreedEnds[id] = Long.MAX_VALUE;
            agreedEnd = members.majorityAtLeast(agreedEnds);
        }
    }

    private void onDisputed(int peer, SegmentDigest ours, SegmentDigest theirs) {
        if (disputes.size() >= MAX_DISPUTES) {
            disputes.clear();
        }
        SegmentDigest[] claims = disputes.computeIfAbsent(theirs.segment(), _ -> new SegmentDigest[agreedEnds.length]);
        claims[peer] = theirs;
        if (members.hasMajorityThat(node -> theirs.equals(claims[node]))) {
            LOG.warn("A majority has another hash for the segment at position {}; taking theirs", theirs.segment());
            disputes.remove(theirs.segment());
            digester.overrule(ours, theirs);
        }
    }
}
