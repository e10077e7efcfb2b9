package io.kestrel.archive;

import java.util.HexFormat;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Files that have been filled with zeros for a burst, and are no segment's yet. They have names of their own, so that a start does not
 * read them, and a log that is set aside does not take them along. The monitor of the {@link Segments} guards this class.
 */
final class SparePool {
    private static final String SUFFIX = ".spare";

    private final Disk disk;
    private final NavigableSet<Long> numbers = new TreeSet<>();

    SparePool(Disk disk) {
        this.disk = disk;
    }

    void onListed(String name) {
        long number = Segments.positionOf(name, SUFFIX);
        if (number >= 0) {
            numbers.add(number);
        }
    }

    int size() {
        return numbers.size();
    }

    /** Takes that file in, under a new name. A crash may lose it. */
    void add(String file) {
        long number = numbers.isEmpty() ? 0 : numbers.last() + 1;
        disk.rename(file, name(number));
        numbers.add(number);
    }

    /** Offers one file's name to a taker, which returns whether it has renamed or deleted the file. Returns false if none was taken. */
    boolean take(Predicate<String> taker) {
        while (!numbers.isEmpty() && !disk.has(name(numbers.last()))) {
            numbers.pollLast();
        }
        return !numbers.isEmpty() && taker.test(name(numbers.last())) && numbers.remove(numbers.last());
    }

    private static String name(long number) {
        return HexFormat.of().toHexDigits(number) + SUFFIX;
    }
}
