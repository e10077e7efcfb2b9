package io.kestrel.service;

import io.kestrel.client.KestrelException;
import io.kestrel.log.History;
import io.kestrel.log.StreamId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The snapshots in a backup's folder, judged against the part of the stream that the backup holds. A snapshot counts only if that part
 * can continue it. Nothing is deleted, so an interrupted backup spoils no earlier one.
 *
 * @param start the offset in the history's log at which the backup starts
 * @param end the offset at which it ends
 */
public record SnapshotBackup(Path folder, long streamId, History history, long start, long end) {
    private static final Pattern NAMES = Pattern.compile("service-(\\d{1,10})-(\\d{19})-v(-?\\d{1,10})\\.snapshot");

    /** Names a snapshot within its folder. */
    public record Name(int client, long position, int version) {}

    /**
     * Copies the newest sound snapshot that counts, of each service and version in that folder, while its runners go on.
     *
     * @throws KestrelException if a service has none, or one cannot be copied
     */
    public List<Name> copyFrom(Path source) {
        try {
            List<Name> present = namesIn(source);
            if (present.isEmpty()) {
                throw new KestrelException(
                        source + " has no snapshot; name the folder of a service that has taken one.");
            }
            List<Name> copies = new ArrayList<>();
            for (int client : clientsOf(present)) {
                copies.addAll(copyService(source, client, present));
            }
            return copies;
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot copy the snapshots from " + source + " to " + folder + " (" + e + "); check both folders.",
                    e);
        }
    }

    /**
     * Checks every snapshot in the folder, and that each service of this stream has one that counts.
     *
     * @param promised those that the backup's manifest names. One of release 0.3.0 or earlier names none.
     * @throws KestrelException if one is missing or damaged, or if a service could not start
     */
    public void verify(List<Name> promised) {
        try {
            List<Name> present = Files.isDirectory(folder) ? namesIn(folder) : List.of();
            for (Name name : promised) {
                if (!present.contains(name)) {
                    throw fault("The snapshot " + fileOf(name) + " is missing");
                }
            }
            for (int client : clientsOf(present)) {
                List<SnapshotFolder.Mark> marks = new ArrayList<>();
                for (Name name : ofService(client, present)) {
                    marks.add(new SnapshotFolder(folder, client)
                            .verify(fileOf(name))
                            .orElseThrow(() -> fault("The snapshot " + fileOf(name) + " is damaged")));
                }
                if (marks.stream().anyMatch(this::isOfStream) && marks.stream().noneMatch(this::continues)) {
                    throw fault("The backup cannot continue any snapshot of service " + client + " in " + folder);
                }
            }
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot read the snapshots in " + folder + " (" + e + "); run this as a user who may.", e);
        }
    }

    private List<Name> copyService(Path source, int client, List<Name> present) throws IOException {
        SnapshotFolder target = new SnapshotFolder(folder, client);
        if (target.newestMark(Integer.MAX_VALUE)
                .filter(mark -> !isOfStream(mark))
                .isPresent()) {
            throw new KestrelException(folder + " holds snapshots of another cluster's service " + client
                    + "; back up each cluster to a folder of its own.");
        }
        List<String> passedOver = new ArrayList<>();
        List<Name> copies = new ArrayList<>();
        for (int version : ofService(client, present).stream()
                .map(Name::version)
                .distinct()
                .toList()) {
            new SnapshotFolder(source, client)
                    .copyNewestTo(target, mark -> mark.version() == version && continues(mark), passedOver::add)
                    .ifPresent(mark -> copies.add(new Name(client, mark.input().position(), version)));
        }
        if (copies.isEmpty()) {
            throw new KestrelException("Service " + client + " has no snapshot in " + source
                    + " that this stream can continue, as each is damaged, lost, expired or of another stream;"
                    + " run the service until it has taken one, or move its files away if it is retired."
                    + passedOver.stream().findFirst().map(why -> " " + why).orElse(""));
        }
        return copies;
    }

    private boolean isOfStream(SnapshotFolder.Mark mark) {
        return !StreamId.differ(mark.input().streamId(), streamId)
                || !StreamId.differ(mark.output().streamId(), streamId);
    }

    /** A place in a second cluster is left to that cluster's backup. Streams of file format 1 share an ID, so either place may be ours. */
    private boolean continues(SnapshotFolder.Mark mark) {
        List<SnapshotFolder.Place> places = Stream.of(mark.input(), mark.output())
                .filter(place -> !StreamId.differ(place.streamId(), streamId))
                .toList();
        return streamId <= StreamId.OF_FORMAT_1
                ? places.stream().anyMatch(this::holds)
                : !places.isEmpty() && places.stream().allMatch(this::holds);
    }

    private boolean holds(SnapshotFolder.Place place) {
        long offset = history.offsetOf(place.position());
        return offset != History.LOST && start <= offset && offset <= end;
    }

    private Path fileOf(Name name) {
        return new SnapshotFolder(folder, name.client).fileOf(name.position, name.version);
    }

    private static KestrelException fault(String what) {
        return new KestrelException(what + "; put back a sound copy, or delete what is damaged and run"
                + " `kestrel backup --snapshots` again.");
    }

    private static List<Integer> clientsOf(List<Name> names) {
        return names.stream().map(Name::client).distinct().toList();
    }

    private static List<Name> ofService(int client, List<Name> names) {
        return names.stream().filter(name -> name.client == client).toList();
    }

    private static List<Name> namesIn(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> NAMES.matcher(file.getFileName().toString()))
                    .filter(Matcher::matches)
                    .map(name -> new Name(
                            Integer.parseInt(name.group(1)),
                            Long.parseLong(name.group(2)),
                            Integer.parseInt(name.group(3))))
                    .toList();
        }
    }
}
