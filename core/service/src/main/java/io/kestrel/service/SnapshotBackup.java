package io.kestrel.service;

import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Copies services' snapshots into a backup. That must come before the streams are backed up, as a snapshot is of use
 * only with streams that reach as far as it does. Nothing is deleted, so an interrupted backup spoils no earlier one.
 */
public final class SnapshotBackup {
    private static final Pattern NAMES = Pattern.compile("service-(\\d{1,10})-\\d{19}-v(-?\\d{1,10})\\.snapshot");

    private record Kind(int client, int version) {}

    private SnapshotBackup() {}

    /**
     * Copies the newest sound snapshot of each service and version, while its runners go on, and returns the copies.
     *
     * @throws KestrelException if there is none, or one cannot be copied
     */
    public static List<Path> copyNewest(Path from, Path to) {
        List<Path> copies = new ArrayList<>();
        try {
            for (Kind kind : kindsIn(from)) {
                copies.add(new SnapshotFolder(from, kind.client)
                        .copyNewestTo(new SnapshotFolder(to, kind.client), kind.version)
                        .orElseThrow(() -> new KestrelException("Every snapshot of service " + kind.client + " in "
                                + from + " is damaged or closed to this user; check that folder.")));
            }
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot copy the snapshots from " + from + " to " + to + " (" + e + "); check both folders.", e);
        }
        if (copies.isEmpty()) {
            throw new KestrelException(from + " has no snapshot; name the folder of a service that has taken one.");
        }
        return copies.stream().distinct().toList();
    }

    private static List<Kind> kindsIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> NAMES.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> new Kind(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2))))
                    .distinct()
                    .toList();
        }
    }
}
