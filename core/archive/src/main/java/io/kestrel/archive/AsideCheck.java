package io.kestrel.archive;

import io.kestrel.log.Batch;
import io.kestrel.log.Chain;
import io.kestrel.log.Frame;
import io.kestrel.log.Geometry;
import io.kestrel.log.Memory;
import java.util.HashSet;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares files that were set aside with the stream's bytes, in the store or in the log. A file that differs may go only if all
 * its differing batches are in a tail that was never committed. Such a tail lies beyond what its node knew to be
 * committed, and is of another epoch than the stream is there. Any other difference is a fork, as old copies make when
 * they go on by themselves, and the files may then be all that is left of acknowledged messages.
 */
public final class AsideCheck {
    private static final Logger LOG = LoggerFactory.getLogger(AsideCheck.class);

    /** Reads a whole, verified stride of the stream, and returns whether it could. */
    public interface Strides {
        boolean read(long stride, UnsafeBuffer into);
    }

    private enum Finding {
        SAME,
        OTHER_EPOCH,
        OTHER_STREAM,
        UNKNOWN
    }

    private final SetAside aside;
    private final Strides stream;
    private final Geometry geometry;
    private final Memory memory;
    private final UnsafeBuffer ours;
    private final Chain chain;
    private final Batch stored = new Batch();
    private final Set<String> ofOtherStream = new HashSet<>();

    private UnsafeBuffer theirs;

    public AsideCheck(SetAside aside, Strides stream, Geometry geometry, Memory memory, UnsafeBuffer stride) {
        this.aside = aside;
        this.stream = stream;
        this.geometry = geometry;
        this.memory = memory;
        this.ours = stride;
        this.chain = new Chain(geometry);
    }

    /** As {@link #mayGo} has found, so that the store need not be read for it again. */
    public boolean isOfOtherStream(String name) {
        return ofOtherStream.contains(name);
    }

    /** The streams may have parted in an earlier epoch than the one that they share, so a file that differs is judged with the later ones. */
    public boolean mayGo(String name) {
        Finding finding = compare(name);
        for (String last = name, next = aside.after(name);
                finding == Finding.OTHER_EPOCH && next != null && next.compareTo(last) > 0;
                last = next, next = aside.after(next)) {
            finding = compare(next);
        }
        return judge(name, finding);
    }

    /** For a file that must make way while the log is copied again, so that the later ones cannot be compared yet. */
    boolean mayGoByItself(String name) {
        return judge(name, compare(name));
    }

    private boolean judge(String name, Finding finding) {
        if (finding == Finding.OTHER_STREAM && ofOtherStream.add(name) && ofOtherStream.size() == 1) {
            LOG.error(
                    "The file {} holds another stream than the cluster's, which has gone on from old copies or past a loss. It and the like are"
                            + " kept until the retention has passed; copy this folder aside if their messages matter",
                    name);
        }
        return finding == Finding.SAME || finding == Finding.OTHER_EPOCH;
    }

    /** Each batch holds its predecessor's checksum, so nothing before one that is the same need be read. */
    private Finding compare(String name) {
        if (ofOtherStream.contains(name)) {
            return Finding.OTHER_STREAM;
        }
        if (!aside.canOpen(name) && aside.isPresent(name)) {
            return Finding.UNKNOWN;
        }
        StrideSource file = aside.strideSource(name);
        theirs = theirs == null ? memory.allocate(geometry.strideBytes()) : theirs;
        long tailStart = aside.tailStart(name);
        Finding finding = Finding.SAME;
        boolean hasMet = false;
        for (long at = file.oldest() + geometry.segmentBytes(); at > file.oldest() && !hasMet; ) {
            at -= ours.capacity();
            chain.startAt(at);
            if (!file.read(at, ours, ours.capacity()) || !nextOfOurs(at, tailStart)) {
                continue;
            }
            if (!stream.read(at, theirs)) {
                return Finding.UNKNOWN;
            }
            stored.wrap(theirs, 0);
            do {
                Batch own = chain.batch();
                while (stored.end() <= own.position()) {
                    stored.wrap(theirs, (int) (stored.end() - at));
                }
                if (stored.position() == own.position() && stored.crc() == own.crc()) {
                    hasMet = true;
                } else if (stored.epoch() == own.epoch() || own.position() < tailStart) {
                    return Finding.OTHER_STREAM;
                } else {
                    finding = Finding.OTHER_EPOCH;
                }
            } while (nextOfOurs(at, tailStart));
        }
        return finding == Finding.OTHER_EPOCH && !hasMet ? judgeByFileBefore(file.oldest()) : finding;
    }

    /**
     * For a file that differs from its first batch on. What follows a committed fork may have been acknowledged too, a
     * moment before the disk could record that. So the file is a mere tail only once the one before it is known to be
     * no fork.
     */
    private Finding judgeByFileBefore(long segment) {
        String before = segment == 0 ? null : aside.firstFrom(segment - geometry.segmentBytes());
        Finding earlier = before != null && SetAside.segmentOf(before) < segment ? compare(before) : Finding.SAME;
        return earlier == Finding.SAME ? Finding.OTHER_EPOCH : earlier;
    }

    /**
     * Moves to the stride's next sound batch. In what was committed it looks past damage, as the streams may part
     * behind that.
     */
    private boolean nextOfOurs(long stride, long tailStart) {
        long searchEnd = Math.min(tailStart, stride + ours.capacity());
        for (long at = chain.position(); ; chain.startAt(at)) {
            int offset = (int) (at - stride);
            if (chain.extend(ours, offset, ours.capacity() - offset) == Chain.Link.JOINED) {
                return true;
            }
            at += Frame.ALIGNMENT;
            if (at >= searchEnd) {
                return false;
            }
        }
    }
}
