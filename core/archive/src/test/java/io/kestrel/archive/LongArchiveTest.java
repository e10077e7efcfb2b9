package io.kestrel.archive;

import static io.kestrel.archive.Archive.SEGMENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.archive.os.FolderDisk;
import io.kestrel.log.Counters;
import io.kestrel.log.os.HostMemory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The folder claims many more files than it has, which nobody opens. */
class LongArchiveTest {
    private static final int FILES = 100_000;

    private int longestList;

    @Test
    void startKnowsOfEveryFileAndHoldsNoListOfTheirNames(@TempDir Path folder) {
        try (FolderDisk real = new FolderDisk(folder)) {
            Disk disk = withStandIns(real);
            Segments segments =
                    new Segments(new SmallFiles(disk, new HostMemory(folder), 42, 0), Archive.GEOMETRY, new Counters());

            assertThat(new Anchor(disk).showsCopy()).isFalse();
            assertThat(segments.files().totalBytes()).isEqualTo((long) FILES * SEGMENT);
            assertThat(longestList).isLessThan(100);
        }
    }

    @SuppressWarnings("unchecked")
    private Disk withStandIns(Disk disk) {
        InvocationHandler handler = (proxy, method, arguments) -> {
            if (method.getName().equals("list")) {
                List<String> names = (List<String>) InvocationHandler.invokeDefault(proxy, method, arguments);
                longestList = Math.max(longestList, names.size());
                return names;
            }
            if (method.getName().equals("forEachName")) {
                LongStream.range(0, FILES)
                        .mapToObj(file -> Segments.name((1000 + file * 7919 % FILES) * SEGMENT))
                        .filter((Predicate<String>) arguments[0])
                        .forEach((Consumer<String>) arguments[1]);
            }
            return method.invoke(disk, arguments);
        };
        return (Disk) Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
    }
}
