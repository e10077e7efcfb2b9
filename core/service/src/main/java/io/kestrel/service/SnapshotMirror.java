package io.kestrel.service;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Copies snapshots between a runner's folder and a {@link SnapshotStore}. Each is verified on the way, in both directions. */
final class SnapshotMirror {
    private static final int MAX_OVERTAKEN_DOWNLOADS = 5;
    private static final Comparator<Upload> NEWEST_FIRST =
            Comparator.comparing(Upload::name).reversed();

    /** The name holds the position and the time, by which it sorts, and a random part, as two copies may save at one position. */
    private record Upload(String name, long position, long timeNs, int version) {
        /** A later snapshot of the same inputs has a later place in the outputs' stream. */
        boolean isNewerThan(SnapshotFolder.Mark mark) {
            return position == mark.input().position()
                    ? timeNs > mark.timeNs()
                    : position > mark.input().position();
        }

        SnapshotRetention.Saved saved() {
            return new SnapshotRetention.Saved(name, position, timeNs);
        }
    }

    private final SnapshotFolder folder;
    private final SnapshotStore store;
    private final int client;
    private final int version;
    private final Consumer<String> alerts;
    private final SnapshotRetention retention;
    private final Pattern names;
    private final Predicate<SnapshotFolder.Mark> isLost;
    private volatile SnapshotFolder.Mark uploaded;

    /** @param isLost whether a snapshot is from a part of a stream that a restore has given up */
    SnapshotMirror(
            SnapshotFolder folder,
            SnapshotStore store,
            int client,
            int version,
            SnapshotRetention retention,
            Predicate<SnapshotFolder.Mark> isLost,
            Consumer<String> alerts) {
        this.retention = retention;
        this.isLost = isLost;
        this.folder = folder;
        this.store = store;
        this.client = client;
        this.version = version;
        this.alerts = alerts;
        this.names = Pattern.compile("service-" + client + "-(\\d{19})-(\\d{19})-v(-?\\d+)-[-0-9a-f]{36}");
    }

    /** As {@link #fetch()}, but a store that takes longer is an alert. If the folder's own snapshot will do, the fetch then goes on in the background. */
    void fetch(Duration patience, BooleanSupplier folderWillDo) {
        CompletableFuture<Void> fetched = CompletableFuture.runAsync(
                this::fetch, Thread.ofPlatform().name("snapshot-fetch").daemon()::start);
        fetched.copy()
                .completeOnTimeout(null, patience.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        if (!fetched.isDone()) {
            boolean waits = !folderWillDo.getAsBoolean();
            alerts.accept(
                    "Service " + client + " cannot fetch a snapshot from " + store + " within " + patience.toSeconds()
                            + " s, and " + (waits ? "waits, as its folder has no recent one" : "starts from its folder")
                            + "; check that store.");
            if (waits) {
                fetched.join();
            }
        }
    }

    /** Fetches the newest sound snapshot that this version can read, unless the folder has one as new. A failure is only an alert. */
    void fetch() {
        try {
            Optional<SnapshotFolder.Mark> local = folder.newestSound(version).map(SnapshotFolder.Snapshot::mark);
            Set<Upload> tried = new HashSet<>();
            // Other copies prune the store meanwhile, so each attempt lists it again.
            for (int overtaken = 0; overtaken < MAX_OVERTAKEN_DOWNLOADS; ) {
                Optional<Upload> next = readable().stream()
                        .filter(upload -> local.map(upload::isNewerThan).orElse(true) && !tried.contains(upload))
                        .findFirst();
                Optional<String> fault = next.isEmpty() ? Optional.empty() : download(next.get());
                if (fault.isEmpty()) {
                    return;
                }
                tried.add(next.get());
                if (readable().contains(next.get())) {
                    alerts.accept("The snapshot " + next.get().name + " in " + store + " " + fault.get());
                } else {
                    overtaken++;
                }
            }
            alerts.accept("Service " + client + " starts from what it has, as the snapshots in " + store
                    + " are replaced faster than it can fetch one; take snapshots less often.");
        } catch (IOException | RuntimeException e) {
            alerts.accept("Service " + client + " cannot fetch a snapshot from " + store + " (" + e
                    + "), and starts from what it has; check that store.");
        }
    }

    /** Uploads the folder's newest snapshot if that is new, and deletes what that makes obsolete. A failure is only an alert. For one thread at a time. */
    void upload() {
        try {
            if (folder.newestMark(version)
                    .filter(mark -> !mark.equals(uploaded))
                    .isPresent()) {
                Optional<SnapshotFolder.Snapshot> newest = folder.newestSound(version);
                if (newest.isPresent() && !newest.get().mark().equals(uploaded)) {
                    prune(send(newest.get()));
                }
            }
        } catch (IOException | RuntimeException e) {
            alerts.accept("Service " + client + " cannot keep its snapshots in " + store + " (" + e
                    + "); check that store, as a fresh host depends on it.");
        }
    }

    /** Of the last snapshot that this mirror has uploaded. For any thread. */
    Optional<Long> lastUploadedTimeNs() {
        return Optional.ofNullable(uploaded).map(SnapshotFolder.Mark::timeNs);
    }

    /** Of the newest snapshot in the store that this version can read, whoever has uploaded it. For any thread. */
    Optional<Long> newestStoredTimeNs() throws IOException {
        return readable().stream().findFirst().map(Upload::timeNs);
    }

    SnapshotStore store() {
        return store;
    }

    private SnapshotRetention.Saved send(SnapshotFolder.Snapshot snapshot) throws IOException {
        SnapshotFolder.Mark mark = snapshot.mark();
        String name = String.format(
                Locale.ROOT,
                "service-%d-%019d-%019d-v%d-%s",
                client,
                mark.input().position(),
                mark.timeNs(),
                mark.version(),
                UUID.randomUUID());
        store.upload(name, snapshot.file());
        uploaded = mark;
        return new SnapshotRetention.Saved(name, mark.input().position(), mark.timeNs());
    }

    /** Returns the end of an alert, unless the snapshot is now in the folder. */
    private Optional<String> download(Upload upload) throws IOException {
        Path draft = folder.newDraft();
        try {
            store.download(upload.name, draft);
            Optional<SnapshotFolder.Mark> mark = folder.verify(draft);
            if (mark.isEmpty()) {
                return Optional.of("is damaged, and was passed over; delete it.");
            }
            if (isLost.test(mark.get())) {
                return Optional.of("is from a part of the stream that was lost, and was passed over.");
            }
            folder.install(draft, mark.get());
            return Optional.empty();
        } catch (IOException | RuntimeException e) {
            return Optional.of("cannot be fetched (" + e + "), and was passed over; check that store.");
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    private void prune(SnapshotRetention.Saved own) throws IOException {
        Predicate<Upload> isOfVersion = upload -> upload.version == version;
        Predicate<String> isObsolete = retention.obsolete(
                readable().stream().filter(isOfVersion).map(Upload::saved).toList(), own);
        store.deleteIf(name -> parse(name).filter(isOfVersion).isPresent() && isObsolete.test(name));
    }

    private List<Upload> readable() throws IOException {
        return store.list().stream()
                .flatMap(name -> parse(name).stream())
                .filter(upload -> upload.version <= version)
                .sorted(NEWEST_FIRST)
                .toList();
    }

    private Optional<Upload> parse(String name) {
        return Optional.of(names.matcher(name))
                .filter(Matcher::matches)
                .map(parts -> new Upload(
                        name,
                        Long.parseLong(parts.group(1)),
                        Long.parseLong(parts.group(2)),
                        Integer.parseInt(parts.group(3))));
    }
}
