package io.kestrel.cli.cluster;

import io.kestrel.client.KestrelException;
import io.kestrel.client.os.OperatorFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records that a node's {@code --accept-loss} has served, so that a flag which was left in a service's file is not taken for a new
 * decision. A run without the flag removes the mark. It is kept in the data folder, and also beside the cluster file, as the flag may
 * outlive the disk.
 */
public final class UsedFlagMark {
    private static final Logger LOG = LoggerFactory.getLogger(UsedFlagMark.class);

    /** In the data folder's copy, in place of a history. */
    private static final String RESTORED = "restored";

    private final List<Path> copies;

    public UsedFlagMark(Path clusterFile, Path data, int node) {
        String name = "accept-loss-used-" + node;
        this.copies = List.of(data.resolve(name), clusterFile.resolveSibling(name));
    }

    /** Whether the flag has served with that history as its value. */
    public boolean isSetFor(long history) {
        return !isRestored() && copies.stream().anyMatch(copy -> holds(copy, history));
    }

    /** A restore is a new decision, but only for a node that runs on the restored folder. */
    public void onRestored() {
        try {
            write(copies.getFirst(), RESTORED);
        } catch (IOException e) {
            LOG.warn(
                    "Cannot write {} ({}), so --accept-loss will be taken for left over",
                    copies.getFirst(),
                    e.toString());
        }
    }

    /** Without the copy beside the cluster file, the flag would pass for new as soon as the disk is lost, or not mounted. */
    public void requireWritable() {
        try {
            OperatorFile.requireReplaceable(copies.getLast(), new byte[1], OperatorFile.Access.PUBLIC);
        } catch (IOException e) {
            throw new KestrelException(
                    "The use of --accept-loss could not be noted, as " + copies.getLast()
                            + " cannot be written; take the flag out of the service's file, and run this node by hand, with"
                            + " a cluster file in a folder that it may write.",
                    e);
        }
    }

    public void set(long history) {
        for (Path copy : copies) {
            try {
                if (!holds(copy, history)) {
                    write(copy, Long.toString(history));
                }
            } catch (IOException e) {
                LOG.warn(
                        "Cannot note in {} that --accept-loss has served ({}); be sure to take the flag out",
                        copy,
                        e.toString());
            }
        }
    }

    public void clear() {
        for (Path copy : copies) {
            try {
                if (Files.exists(copy)) {
                    Files.delete(copy);
                }
            } catch (IOException e) {
                LOG.warn(
                        "Cannot delete {} ({}); delete it, or the next --accept-loss will be taken for left over",
                        copy,
                        e.toString());
            }
        }
    }

    private boolean isRestored() {
        try {
            return Files.readString(copies.getFirst()).strip().equals(RESTORED);
        } catch (IOException _) {
            return false;
        }
    }

    private static void write(Path copy, String text) throws IOException {
        OperatorFile.replace(copy, (text + "\n").getBytes(StandardCharsets.US_ASCII), OperatorFile.Access.PUBLIC);
    }

    private static boolean holds(Path copy, long history) {
        try {
            return Files.readString(copy).strip().equals(Long.toString(history));
        } catch (IOException _) {
            return Files.exists(copy);
        }
    }
}
