package io.kestrel.chaos;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** What a bad disk or a careless operator does to files. */
enum Damage {
    FLIP_BITS,
    ZERO_A_BLOCK,
    TRUNCATE,
    DELETE;

    private static final int BLOCK_BYTES = 4096;

    static Path segment(Path data, long position) {
        return data.resolve(HexFormat.of().toHexDigits(position) + ".segment");
    }

    /** Harms the file's first {@code usedBytes}, if it is there, and says how. */
    String inflict(Path path, long usedBytes, RandomGenerator random) {
        String what = name().toLowerCase(Locale.ROOT).replace('_', ' ') + " " + path.getFileName();
        if (this == DELETE || !Files.exists(path)) {
            IoUtil.delete(path.toFile(), true);
            return what;
        }
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rwd")) {
            long span = Math.max(1, Math.min(usedBytes, file.length()));
            long at = random.nextLong(span);
            if (this == TRUNCATE) {
                file.setLength(at);
            } else if (this == ZERO_A_BLOCK) {
                file.seek(at & -BLOCK_BYTES);
                file.write(new byte[BLOCK_BYTES]);
            } else {
                // Most of a small file is padding, so the first bytes of its block are hit as well.
                flip(file, at, random);
                flip(file, (at & -BLOCK_BYTES) + random.nextInt(16), random);
            }
            return what + " at " + at;
        } catch (IOException e) {
            throw new UncheckedIOException("cannot damage " + path, e);
        }
    }

    static void copyFolder(Path from, Path to) {
        try (Stream<Path> files = Files.list(from)) {
            Files.createDirectories(to);
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(file.getFileName()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot copy " + from, e);
        }
    }

    private static void flip(RandomAccessFile file, long at, RandomGenerator random) throws IOException {
        file.seek(at);
        int old = file.read();
        file.seek(at);
        file.write(old ^ 1 << random.nextInt(Byte.SIZE));
    }
}
