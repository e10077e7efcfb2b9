package io.kestrel.server.replica;

import io.kestrel.archive.HintFile;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Segments;
import io.kestrel.consensus.LogClock;
import io.kestrel.server.runtime.BackgroundWorker;
import io.kestrel.server.runtime.NodeContext;
import io.kestrel.transport.Network;
import io.kestrel.transport.Worker;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the {@link LogClock} in the file {@code log-clock}. A process that starts in the same boot takes the clock up and has lost no
 * time. After a reboot only the last saved reading is left, which is how idle time counts without any record in the log.
 */
public final class ClockFile {
    private static final long LOOK_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long MAX_OFFSET_ERROR_NS = LogClock.TOLERANCE_NS / 10;
    private static final int SAVES_PER_RETENTION = 100;
    private static final long MIN_SAVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_SAVE_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

    private static final RecordType<Contents> TYPE = new RecordType<>(
            "log-clock",
            in -> new Contents(
                    in.nextLong(),
                    new LogClock.State(
                            (int) in.nextLong(),
                            in.nextLong(),
                            in.nextLong(),
                            in.nextLong(),
                            in.nextLong(),
                            in.nextLong(),
                            in.nextLong(),
                            in.nextLong())),
            (contents, out) -> out.putLong(contents.bootId)
                    .putLong(contents.state.epoch())
                    .putLong(contents.state.timeline())
                    .putLong(contents.state.gapNs())
                    .putLong(contents.state.confirmedNs())
                    .putLong(contents.state.offsetNs())
                    .putLong(contents.state.ownOffsetNs())
                    .putLong(contents.state.minOffsetNs())
                    .putLong(contents.state.maxOffsetNs()));

    /** @param bootId 0 if it could not be read */
    private record Contents(long bootId, LogClock.State state) {}

    public final LogClock clock;
    private final HintFile<Contents> file;
    private final Network network;
    private final long bootId;
    private final long saveIntervalNs;

    public ClockFile(NodeContext node, Segments segments, Network network) {
        this.file = segments.hintFile(TYPE);
        this.network = network;
        this.bootId = node.host().memory().bootId();
        this.saveIntervalNs = Math.clamp(
                node.settings().retentionNs() / SAVES_PER_RETENTION, MIN_SAVE_INTERVAL_NS, MAX_SAVE_INTERVAL_NS);
        Contents saved = file.get();
        boolean isSameBoot = bootId != 0 && saved.bootId == bootId;
        this.clock = new LogClock(
                node.host().bootClock(), isSameBoot ? saved.state : saved.state.afterReboot(), network::wake);
    }

    public Worker worker() {
        return new BackgroundWorker("disk-clock", network, LOOK_NS, false, this::saveIfChanged);
    }

    private boolean saveIfChanged() {
        LogClock.State present = clock.state();
        LogClock.State saved = file.get().state;
        if (present.offsetNs() != LogClock.UNKNOWN
                && (present.epoch() != saved.epoch()
                        || present.timeline() != saved.timeline()
                        || present.gapNs() != saved.gapNs()
                        || bootId != file.get().bootId
                        || differ(present.confirmedNs(), saved.confirmedNs(), saveIntervalNs)
                        || differ(present.offsetNs(), saved.offsetNs(), MAX_OFFSET_ERROR_NS)
                        || differ(present.minOffsetNs(), saved.minOffsetNs(), MAX_OFFSET_ERROR_NS)
                        || differ(present.maxOffsetNs(), saved.maxOffsetNs(), MAX_OFFSET_ERROR_NS)
                        || differ(present.ownOffsetNs(), saved.ownOffsetNs(), MAX_OFFSET_ERROR_NS))) {
            file.save(new Contents(bootId, present));
        }
        return false;
    }

    /** Either value may be {@link LogClock#UNKNOWN}, so they are not subtracted. */
    private static boolean differ(long oneNs, long otherNs, long byNs) {
        return Math.max(oneNs, otherNs) > Math.min(oneNs, otherNs) + byNs;
    }
}
