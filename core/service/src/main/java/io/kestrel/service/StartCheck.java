package io.kestrel.service;

import io.kestrel.client.Bookmark;
import io.kestrel.client.Cluster;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.TurnedAwayException;
import io.kestrel.client.UnmatchedBookmarkException;
import io.kestrel.client.members.MemberDirectory;
import io.kestrel.client.subscribe.ExpiredException;
import io.kestrel.client.subscribe.LostException;
import io.kestrel.log.Filter;
import io.kestrel.log.StreamId;
import io.kestrel.transport.Rejection;
import java.util.Set;
import java.util.function.Consumer;

/** Asks a service's clusters whether a copy can go on from a snapshot's places. Each question waits for its answer. */
record StartCheck(ServiceCopy.Setup setup, Consumer<String> alerts) {
    /** Any other rejection may pass with the outage that caused it. */
    private static final Set<Rejection> LASTING_REJECTIONS =
            Set.of(Rejection.OTHER_CLUSTER, Rejection.BAD_KEY, Rejection.REVOKED);

    /** Throws if a copy cannot start there. An outage of the outputs' cluster is only an alert. */
    void require(SnapshotFolder.Mark start) {
        try {
            probe(setup.inputs(), start.input());
        } catch (ExpiredException e) {
            alerts.accept("Service " + setup.client() + " needs inputs that have expired; put a later snapshot in "
                    + setup.snapshots() + ", which after a restore is one from the backup.");
            throw e;
        }
        try {
            probe(setup.outputs(), start.output());
        } catch (KestrelException e) {
            if (e instanceof ExpiredException
                    || e instanceof LostException
                    || (e instanceof TurnedAwayException away && LASTING_REJECTIONS.contains(away.rejection()))) {
                throw e;
            }
            alerts.accept("Service " + setup.client() + " publishes nothing until its outputs' cluster answers. "
                    + e.getMessage());
        }
    }

    /** Throws if the stream does not contain the snapshot's last input. The copy does not need that, so it may be out of reach. */
    void requireRead(Bookmark lastInput) {
        try (Kestrel client = connect(setup.inputs())) {
            client.subscribe(lastInput).close();
        } catch (UnmatchedBookmarkException e) {
            alerts.accept("Service " + setup.client() + " has a snapshot of inputs that the stream does not contain;"
                    + " if the rollback is meant, delete the snapshots in " + setup.snapshots() + " that follow it.");
            throw e;
        } catch (ExpiredException _) {
            // The stream keeps nothing that the snapshot was made of.
        } catch (KestrelException e) {
            alerts.accept("Service " + setup.client() + " starts without checking its snapshot against the stream. "
                    + e.getMessage());
        }
    }

    /** Whether a cluster says that it has lost its place. Any other trouble is left to {@link #require}. */
    boolean isLost(SnapshotFolder.Mark mark) {
        try {
            probe(setup.inputs(), mark.input());
            probe(setup.outputs(), mark.output());
            return false;
        } catch (KestrelException e) {
            return e instanceof LostException;
        }
    }

    /** Where the inputs start, if the cluster says that the given position has expired, and otherwise that position. */
    long inputsStartFrom(long position) {
        try {
            probe(setup.inputs(), new SnapshotFolder.Place(StreamId.UNKNOWN, position));
            return position;
        } catch (KestrelException e) {
            return e instanceof ExpiredException expired ? expired.oldestPosition() : position;
        }
    }

    /** Asks only for the place where the copy starts, as an earlier one may be in a cold store that is away. */
    private static void probe(ServiceCopy.Access access, SnapshotFolder.Place place) {
        try (Kestrel client = connect(access)) {
            client.subscribe(place.from(), place.streamId(), Filter.NONE).close();
        }
    }

    private static Kestrel connect(ServiceCopy.Access access) {
        Cluster latest =
                MemberDirectory.ofProgram(access.host(), access.cluster()).cluster();
        return Kestrel.connect(latest, access.key(), Kestrel.Options.DEFAULTS);
    }
}
