package io.kestrel.client;

import io.kestrel.log.StreamId;
import io.kestrel.transport.HolderQuery;
import io.kestrel.transport.Open;
import java.util.Optional;

/**
 * Who had a client ID at one moment, as a leader that a majority confirmed has told it. {@link Kestrel#takeOver} and
 * {@link Kestrel#resume} use it as the expected value of a compare-and-set. A program may save it, and resume from it
 * in another process.
 *
 * @param history the ID of the cluster's history, which each accepted loss changes
 * @param generation rises with each opening of the ID, and is not used twice in a history; 0 if the cluster has no record of it
 * @param resumeCode what a gateway and its resumptions have in common. For twins it is a hash of their stream's ID, so that a program which
 *     saves only what release 0.3.0 had cannot resume them in another stream; that release has 0.
 * @param lastSequenced the client's last number in the stream
 * @param askedNs when the question was asked, by this process's monotonic clock. Only a take-over uses it.
 * @param predatesRaise whether the cluster's version was still below 9. Until then a revocation may free an ID that has had no message
 *     and leave no trace of its generations, so such a holder cannot always be resumed later.
 * @param streamId the stream in which all this holds, or {@link StreamId#UNKNOWN} in a holder that release 0.3.0 saved
 */
public record Holder(
        int client,
        HolderQuery.Kind kind,
        long history,
        int generation,
        int resumeCode,
        long lastSequenced,
        long askedNs,
        boolean predatesRaise,
        long streamId) {
    /** For a holder that was saved without its stream. */
    public Holder(
            int client,
            HolderQuery.Kind kind,
            long history,
            int generation,
            int resumeCode,
            long lastSequenced,
            long askedNs,
            boolean predatesRaise) {
        this(client, kind, history, generation, resumeCode, lastSequenced, askedNs, predatesRaise, StreamId.UNKNOWN);
    }

    public Holder withLastSequenced(long seq) {
        return new Holder(client, kind, history, generation, resumeCode, seq, askedNs, predatesRaise, streamId);
    }

    boolean isTwins() {
        return kind == HolderQuery.Kind.TWINS;
    }

    /** The resume code of twins. It is 0 only if the stream is unknown. */
    static int twinsCode(long streamId) {
        return streamId == StreamId.UNKNOWN ? 0 : 1 + Math.floorMod(streamId, (1 << Open.RESUME_CODE_BITS) - 1);
    }

    boolean isOfOtherStreamThan(long otherId) {
        return StreamId.differ(streamId, otherId) || (isTwins() && StreamId.differ(resumeCode, twinsCode(otherId)));
    }

    /** How this holder has ended, if that one's opening has displaced it. One of the two must be no twin. */
    Optional<Failure> endedBy(Holder other) {
        boolean isLater = other.history == history ? other.generation > generation : other.history > history;
        return other.client == client && isLater
                ? Optional.of(other.history == history ? Failure.FENCED : Failure.LOST)
                : Optional.empty();
    }

    /** From the leader's answer to {@link HolderQuery#FENCE}. The last number is yet to be added. */
    static Holder of(int client, long streamId, long history, long answer, long askedNs) {
        return new Holder(
                client,
                HolderQuery.kind(answer),
                history,
                HolderQuery.generation(answer),
                HolderQuery.kind(answer) == HolderQuery.Kind.TWINS
                        ? twinsCode(streamId)
                        : HolderQuery.resumeCode(answer),
                0,
                askedNs,
                (answer & HolderQuery.RAISED) == 0,
                streamId);
    }
}
