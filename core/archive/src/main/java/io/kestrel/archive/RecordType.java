package io.kestrel.archive;

import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * One kind of small file: its name, and how its body is read and written.
 *
 * <p>To add a field, append it to both the reader and the writer, and let zero mean what files without it meant. A build that does
 * not know the field ignores it, and drops it at its next write. If that would be unsafe, raise the version too: a build refuses
 * a folder that holds a version beyond its own.
 *
 * @param name of the file, which each of its slots repeats, so that no file can pass for another
 */
public record RecordType<T>(String name, int version, Function<Fields, T> reader, BiConsumer<T, Fields> writer) {
    /** The file format in which small files were first given a version. */
    public static final int FIRST_VERSION = 2;

    public RecordType {
        if (name.length() > Slot.NAME_BYTES) {
            throw new IllegalArgumentException("the name " + name + " does not fit in a slot's header");
        }
    }

    public RecordType(String name, Function<Fields, T> reader, BiConsumer<T, Fields> writer) {
        this(name, FIRST_VERSION, reader, writer);
    }

    /** A file that holds one number. It can grow into a record whose first field is that number. */
    public static RecordType<Long> ofLong(String name) {
        return new RecordType<>(name, Fields::nextLong, (value, out) -> out.putLong(value));
    }
}
