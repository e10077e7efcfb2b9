package io.kestrel.log;

/**
 * The keyed code that a leader puts in a marker's client field. A message can be made to look like a batch with a marker,
 * checksum and all, but no publisher has the key. One can only copy a true marker, which then states what is true.
 */
public interface MarkerMac {
    int of(int epoch, long commit);

    /** Whether the batch's current frame, which is a marker, bears the right code. */
    default boolean verifies(Batch marker) {
        return marker.client() == of(marker.epoch(), marker.seq());
    }
}
