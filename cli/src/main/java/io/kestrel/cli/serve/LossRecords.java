package io.kestrel.cli.serve;

import io.kestrel.cli.cluster.LastLossFile;
import io.kestrel.cli.cluster.RevokedKeysFile;
import io.kestrel.cli.cluster.UsedFlagMark;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.KestrelException;
import io.kestrel.log.History;
import io.kestrel.server.Node;
import io.kestrel.server.replica.StartMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A node's use of the files beside the cluster file that bear on an accepted loss. They outlive the node's disk. */
final class LossRecords {
    private static final long HISTORY_POLL_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final int NO_LEADER = -1;

    private final UsedFlagMark usedFlag;
    private final LastLossFile lastLoss;
    private final RevokedKeysFile revoked;
    private final boolean hasColdTier;
    private boolean hasFlag;

    LossRecords(Path clusterFile, Path data, int node, boolean hasColdTier) {
        this.usedFlag = new UsedFlagMark(clusterFile, data, node);
        this.lastLoss = LastLossFile.beside(clusterFile);
        this.revoked = RevokedKeysFile.beside(clusterFile);
        this.hasColdTier = hasColdTier;
    }

    /** The mode with what the files add to it. Throws if a loss could not be accepted safely with them. */
    StartMode atStart(StartMode mode, boolean trustsHistory, boolean hasNoRevocations) {
        hasFlag = mode.acceptsLoss();
        if (!hasFlag) {
            return mode;
        }
        if (usedFlag.isSetFor(mode.lostHistory())) {
            Errors.say(
                    "--accept-loss is left over from an earlier start, and changes nothing; to accept another loss, start"
                            + " this node once without the flag, and then with it.");
            return mode.withFlagLeftOver();
        }
        checkRevocations(hasNoRevocations);
        lastLoss.requireWritable();
        usedFlag.requireWritable();
        StartMode noted = mode.withRecords(trustsHistory, lastLoss.read());
        History latest = lastLoss.readLatest();
        return latest.equals(noted.lastLoss()) ? noted : noted.withPendingLoss(latest);
    }

    /** A start that is refused, as beside the running node, is no run without the flag. */
    void onOpened() {
        if (!hasFlag) {
            usedFlag.clear();
        }
    }

    /** Waits until the cluster has gone on, in a new history or without one. */
    void noteOutcome(Node node, StartMode mode, CompletableFuture<?> end) {
        long noted = mode.lastLoss().id();
        boolean isOver;
        do {
            LockSupport.parkNanos(HISTORY_POLL_NS);
            isOver = end.isDone() || (node.state().leader() != NO_LEADER && node.begunHistory() != null);
            History entered = node.history();
            if (mode.acceptsLoss() && entered.id() > noted) {
                noted = entered.id();
                lastLoss.pending().write(entered);
            }
        } while (!isOver);
        if (mode.acceptsLoss() && !end.isDone()) {
            usedFlag.set(mode.lostHistory());
        }
        History begun = node.begunHistory();
        if (begun != null && isNews(begun, mode) && lastLoss.write(begun)) {
            lastLoss.pending().delete();
            Errors.say("The loss is noted in " + lastLoss.path() + "; keep that file with the cluster file.");
        }
    }

    private static boolean isNews(History begun, StartMode mode) {
        return begun.id() > mode.lastLoss().id()
                || (begun.id() == mode.lastLoss().id() && mode.lastLossIsPending());
    }

    private void checkRevocations(boolean hasNoRevocations) {
        if (!hasColdTier && !hasNoRevocations && !Files.exists(revoked.path())) {
            throw new KestrelException(
                    "There is no " + revoked.path() + ", so a revoked key might work again; bring that file from"
                            + " wherever `kestrel key revoke` was run, or add --no-revocations if it never was.");
        }
        if (revoked.read().length == 0) {
            Errors.say("No key is listed in " + revoked.path()
                    + ", so a key works again if only the lost disks knew that it was revoked;"
                    + " if `kestrel key revoke` was ever run, bring that file from there, or revoke those keys again.");
        }
    }
}
