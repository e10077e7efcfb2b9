package io.kestrel.server.replay;

import io.kestrel.archive.Seeker;
import io.kestrel.archive.StreamReader;
import io.kestrel.log.From;
import io.kestrel.log.Memory;
import io.kestrel.log.Place;
import io.kestrel.transport.ExpiredEnd;
import java.util.function.LongSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/** What one reading thread carries out requests with. Its buffers are made at the first search, as most never search. */
final class ReadContext {
    static final Place UNAVAILABLE = Place.failure(Place.Result.UNAVAILABLE, 0);

    private final StreamReader reader;
    private final Memory memory;
    private final ColdReaderPool colder;
    private final boolean isCold;
    private final LongSupplier expiredEnd;

    private Seeker seeker;
    private UnsafeBuffer stride;

    /** @param colder takes the requests for what this reader does not have; null if nothing does */
    ReadContext(StreamReader reader, Memory memory, ColdReaderPool colder, boolean isCold, LongSupplier expiredEnd) {
        this.reader = reader;
        this.memory = memory;
        this.colder = colder;
        this.isCold = isCold;
        this.expiredEnd = expiredEnd;
    }

    private UnsafeBuffer stride() {
        stride = stride != null ? stride : memory.allocate(reader.geometry().strideBytes());
        return stride;
    }

    /** Whether a request that returns null is run again with more of the stream's past. */
    private boolean coldTierHasMore() {
        return colder != null && colder.oldest() < reader.oldest();
    }

    /** As {@link ArchiveReader#expiredEnd}. */
    long expiredEnd() {
        return expiredEnd.getAsLong();
    }

    /** Where the cold tier starts is known only as of a while ago, or not at all, until it has been read. */
    Place find(From from) {
        seeker = seeker != null ? seeker : new Seeker(reader, memory);
        Place place = seeker.find(from);
        boolean wantsStart = from.kind() == From.Kind.START;
        boolean isStart = wantsStart && place.result() == Place.Result.FOUND;
        if (!isStart && place.result() != Place.Result.EXPIRED) {
            return place;
        }
        if (coldTierHasMore()) {
            return null;
        }
        int bytes = isCold && isStart ? reader.read(place.batch(), stride()) : 0;
        if (bytes < 0) {
            return Seeker.failure(bytes);
        }
        // The seeker knows only where this node's copy starts, which need not be where the stream does.
        long expired = expiredEnd();
        long lackedEnd = from.kind() == From.Kind.POSITION ? from.value() + 1 : place.position();
        if (lackedEnd == 0 || lackedEnd <= ExpiredEnd.certain(expired)) {
            return place;
        }
        return expired < 0 ? UNAVAILABLE : Place.failure(Place.Result.MISSING, place.position());
    }

    Integer read(long start, UnsafeBuffer into) {
        int bytes = reader.read(start, into);
        return bytes == StreamReader.EXPIRED && coldTierHasMore() ? null : bytes;
    }
}
