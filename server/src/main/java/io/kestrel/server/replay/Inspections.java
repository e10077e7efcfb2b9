package io.kestrel.server.replay;

import io.kestrel.archive.Inspector;
import io.kestrel.archive.Segments;
import io.kestrel.log.Geometry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Holds a replay's reads back until their segment has been hashed against its seal, unless this process has done that
 * before. Each stride is a request of its own, so the disk's other readers keep their turns. Any thread may use it.
 */
public final class Inspections {
    private final Segments segments;
    private final Geometry geometry;
    private final Supplier<Inspector> newInspector;
    private final Deque<Inspector> idle = new ArrayDeque<>();
    private final Map<Long, List<ReadRequest<?>>> waiting = new HashMap<>();

    public Inspections(Segments segments, Supplier<Inspector> newInspector) {
        this.segments = segments;
        this.geometry = segments.geometry();
        this.newInspector = newInspector;
    }

    /** Submits that read of a stride, at once or after its segment's inspection. */
    synchronized void submitAfter(long stride, ReadRequest<?> read, Consumer<ReadRequest<?>> submit) {
        long segment = geometry.segmentStart(stride);
        if (waiting.containsKey(segment)) {
            waiting.get(segment).add(read);
        } else if (segments.awaitsInspection(segment)) {
            waiting.put(segment, new ArrayList<>(List.of(read)));
            submit.accept(step(idle.isEmpty() ? newInspector.get() : idle.pop(), segment, segments.resets(), submit));
        } else {
            submit.accept(read);
        }
    }

    /** A segment that has no seal, or cannot be read whole, is left to its checksums. It might else hold up its readers for ever. */
    private ReadRequest<?> step(Inspector inspector, long stride, int resets, Consumer<ReadRequest<?>> submit) {
        long segment = geometry.segmentStart(stride);
        long next = stride + geometry.strideBytes();
        return new ReadRequest<>(
                context -> {
                    boolean isIntact = (stride > segment || inspector.canJudge(segment))
                            && context.reader().read(stride, context.stride()) == geometry.strideBytes();
                    if (isIntact) {
                        inspector.onIntact(stride, context.stride(), resets);
                    }
                    if (isIntact && geometry.segmentStart(next) == segment) {
                        submit.accept(step(inspector, next, resets, submit));
                    } else {
                        finish(inspector, segment).forEach(submit);
                    }
                    return true;
                },
                false,
                null);
    }

    private synchronized List<ReadRequest<?>> finish(Inspector inspector, long segment) {
        idle.push(inspector);
        return waiting.remove(segment);
    }
}
