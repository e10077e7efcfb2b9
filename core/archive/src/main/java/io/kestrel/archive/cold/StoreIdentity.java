package io.kestrel.archive.cold;

import io.kestrel.archive.Checksum;
import io.kestrel.archive.Fields;
import io.kestrel.log.Memory;
import io.kestrel.log.StreamId;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The object that says whose a store is. Without it, an empty mount point or a mistyped bucket would look like a store that
 * has nothing yet, and a copy of the cluster on other hosts would look like the cluster itself.
 *
 * @param members the checksum of the list of members that may use the store
 * @param streamId the stream that the store holds; unknown only while a claim is pending
 * @param owner the history that may change every object, {@link #UNSTATED} or {@link #CLAIMANT}
 * @param settledThrough the operator chose the owner in preference to every history up to this ID
 * @param generation rises with each claim, so that the nodes can refuse a store that they have left
 * @param claim the random number that one {@code claim-store} gave every listed store; or the probe by which the nodes adopted it
 * @param isPending the nodes have yet to give that claim its generation
 */
public record StoreIdentity(
        long clusterId,
        long members,
        long streamId,
        long owner,
        long settledThrough,
        long generation,
        long claim,
        boolean isPending) {
    public static final String NAME = "identity";

    /** As the owner: the history that file format 1's object {@code history} names, or else the first. */
    public static final long UNSTATED = -1;

    /** As the owner of an empty store: whichever history completes the claim. */
    public static final long CLAIMANT = -2;

    /** The generation of a store that has never been claimed. */
    public static final long FIRST_GENERATION = 1;

    /** Stands for an object of that name which does not verify. */
    public static final StoreIdentity DAMAGED = new StoreIdentity(0, 0, StreamId.UNKNOWN, UNSTATED, 0, 0, 0, false);

    private static final long MAGIC_OF_FORMAT_1 = 0x4B45_5354_5354_0001L;
    private static final long MAGIC = MAGIC_OF_FORMAT_1 + 1;
    private static final int WORDS = 9;
    private static final int FORMAT_1_CHECKED_BYTES = 4 * Long.BYTES + Integer.BYTES;

    public static final int BYTES = WORDS * Long.BYTES + Integer.BYTES;

    /** Null if the store has none. The buffer holds at least {@link #BYTES}. */
    public static StoreIdentity readFrom(Store store, UnsafeBuffer buffer) {
        int length = store.get(NAME, 0, buffer, BYTES);
        if (length == Store.MISSING) {
            return null;
        }
        int checkedBytes = new Checksum().checkedBytes(buffer, 0, length);
        long[] word = new long[WORDS];
        Arrays.setAll(word, i -> buffer.getLong(i * Long.BYTES));
        if (checkedBytes == WORDS * Long.BYTES && word[0] == MAGIC) {
            return new StoreIdentity(word[1], word[2], word[3], word[4], word[5], word[6], word[7], word[8] != 0);
        }
        if (checkedBytes == FORMAT_1_CHECKED_BYTES && word[0] == MAGIC_OF_FORMAT_1) {
            // Format 1 ordered claims by their time, which therefore serves as the generation.
            long claimedNs = (int) word[4] != 0 ? word[3] : 0;
            long generation = Math.max(FIRST_GENERATION, claimedNs);
            return new StoreIdentity(word[1], word[2], StreamId.OF_FORMAT_1, UNSTATED, 0, generation, claimedNs, false);
        }
        return DAMAGED;
    }

    /** Null if the store has none. */
    public static StoreIdentity readFrom(Store store, Memory memory) {
        return readFrom(store, memory.allocate(BYTES));
    }

    /** Whether the store has any segment's object. Their names start with a hexadecimal digit, and all others sort later. */
    public static boolean holdsStream(Store store) {
        return store.list(1).stream().anyMatch(name -> name.compareTo("g") < 0);
    }

    /** Replaces whatever identity the store has. */
    public void writeTo(Store store, Memory memory) {
        UnsafeBuffer buffer = memory.allocate(BYTES);
        LongStream.of(MAGIC, clusterId, members, streamId, owner, settledThrough, generation, claim, isPending ? 1 : 0)
                .forEachOrdered(new Fields(buffer)::putLong);
        store.put(NAME, buffer, new Checksum().append(buffer, 0, WORDS * Long.BYTES));
    }

    public StoreIdentity ownedBy(long history, long settled) {
        return new StoreIdentity(clusterId, members, streamId, history, settled, generation, claim, isPending);
    }

    /** This claim, as the nodes of that stream and history complete it. */
    public StoreIdentity completed(long stream, long history, long newGeneration) {
        return new StoreIdentity(
                clusterId,
                members,
                streamId != StreamId.UNKNOWN ? streamId : Math.max(stream, StreamId.OF_FORMAT_1),
                owner == CLAIMANT ? history : owner,
                settledThrough,
                newGeneration,
                claim,
                false);
    }
}
