package io.kestrel.archive;

import io.kestrel.log.Memory;
import java.util.function.BiFunction;
import org.agrona.DirectBuffer;

/**
 * The small files of one node's data folder. Each holds one record of a {@link RecordType}, and has one writer.
 *
 * @param parser makes a {@link Slot}, or null, of a block of the file with that name. The migration supplies one that also reads older formats.
 */
public record SmallFiles(Disk disk, Memory memory, Owner owner, BiFunction<String, DirectBuffer, Slot> parser) {
    /** Whose folder it is. Another owner's slot counts as a damaged one. */
    public record Owner(long clusterId, int node) {}

    public SmallFiles(Disk disk, Memory memory, long clusterId, int node) {
        this(disk, memory, new Owner(clusterId, node), (_, block) -> Slot.parse(block));
    }

    /** For a record that the node must not go on without. */
    public <T> TwoSlotFile<T> open(RecordType<T> type) {
        return new TwoSlotFile<>(this, type);
    }

    /** For a record that the node can do without. It is read at once. */
    public <T> HintFile<T> hintFile(RecordType<T> type) {
        return new HintFile<>(open(type), type);
    }
}
