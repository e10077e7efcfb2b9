package io.kestrel.service;

import io.kestrel.client.os.Quantities;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Judges a runner's snapshots against the clusters' retention, which does not wait for them. */
final class SnapshotAge {
    /** A snapshot is old once it has used up one part in this many of the retention. */
    private static final int ALERT_DIVISOR = 4;

    private static final long MAX_CHECK_GAP_NS = TimeUnit.MINUTES.toNanos(10);
    private static final long CHECK_PATIENCE_NS = TimeUnit.SECONDS.toNanos(5);

    private record Check(Object place, long beganNs) {}

    private final ServiceCopy.Setup setup;
    private final SnapshotFolder folder;
    private final int version;
    private final Consumer<String> alerts;
    private final long retentionNs;
    /** Null between checks. */
    private volatile Check underWay;

    SnapshotAge(ServiceCopy.Setup setup, SnapshotFolder folder, int version, Consumer<String> alerts) {
        this.setup = setup;
        this.folder = folder;
        this.version = version;
        this.alerts = alerts;
        this.retentionNs = setup.retentionNs();
    }

    long checkGapNs() {
        return Math.min(MAX_CHECK_GAP_NS, retentionNs / ALERT_DIVISOR / ALERT_DIVISOR);
    }

    /** Whether the folder has a sound snapshot that is not old. */
    boolean folderIsRecent() {
        try {
            return folder.newestSound(version)
                    .filter(newest -> !isOld(newest.mark().timeNs()))
                    .isPresent();
        } catch (IOException _) {
            return false;
        }
    }

    /**
     * A runner that takes no snapshots fills neither its folder nor the store, so with a store it judges what the other runners have put there.
     *
     * @param startTimeNs as {@link ServiceCopy#startTimeNs}
     */
    void check(Optional<SnapshotMirror> mirror, boolean takesSnapshots, long startTimeNs) {
        boolean reliesOnStore = mirror.isPresent() && !takesSnapshots;
        Object place = reliesOnStore ? mirror.get().store() : folder;
        underWay = new Check(place, setup.inputs().host().clock().nanoTime());
        try {
            if (reliesOnStore) {
                alertIfOld(mirror.get().newestStoredTimeNs(), startTimeNs, place);
            } else if (!alertIfOld(folder.newestMark(version).map(SnapshotFolder.Mark::timeNs), startTimeNs, place)) {
                mirror.ifPresent(shared -> alertIfOld(shared.lastUploadedTimeNs(), startTimeNs, shared.store()));
            }
        } catch (IOException | RuntimeException e) {
            alerts.accept("Service " + setup.client() + " cannot read " + place + " (" + e + "); check that "
                    + (reliesOnStore ? "store." : "folder."));
        } finally {
            underWay = null;
        }
    }

    /** For another thread than that of {@link #check}, which a dead mount holds for good. */
    void alertIfCheckHangs() {
        Check check = underWay;
        if (check != null && setup.inputs().host().clock().nanoTime() - check.beganNs > CHECK_PATIENCE_NS) {
            alerts.accept("Service " + setup.client() + " cannot tell how old its snapshots are, as " + check.place
                    + " does not answer; check that storage.");
        }
    }

    private boolean alertIfOld(Optional<Long> newestTimeNs, long startTimeNs, Object place) {
        long neededFromNs = newestTimeNs.orElse(startTimeNs);
        boolean isOld = neededFromNs != 0 && isOld(neededFromNs);
        if (isOld) {
            alerts.accept("Service " + setup.client() + " has no snapshot of the last "
                    + TimeUnit.NANOSECONDS.toSeconds(ageNs(neededFromNs)) + " s in " + place
                    + ", and cannot restart from there once that exceeds the retention of "
                    + Quantities.formatDuration(retentionNs)
                    + (place instanceof SnapshotStore ? "; check that store." : "; run a copy that takes snapshots."));
        }
        return isOld;
    }

    private boolean isOld(long timeNs) {
        return ageNs(timeNs) > retentionNs / ALERT_DIVISOR;
    }

    private long ageNs(long timeNs) {
        return setup.inputs().host().wallClock().nanoTime() - timeNs;
    }
}
