package io.kestrel.cli.cluster;

import io.kestrel.archive.cold.HistoryObject;
import io.kestrel.cli.process.Errors;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.OperatorFile;
import io.kestrel.log.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The operator's own record of the last accepted loss, beside the cluster file. It is the only one that is left when every disk
 * of that history and any cold store are lost too, and an older folder might then bring back what was given up.
 */
public record LastLossFile(Path path) {
    public static LastLossFile beside(Path clusterFile) {
        return new LastLossFile(clusterFile.resolveSibling("last-loss"));
    }

    /**
     * The record of a loss from its acceptance until its history has begun. The process that sees it begin may be a service, which
     * cannot write here.
     */
    public LastLossFile pending() {
        return new LastLossFile(path.resolveSibling("last-loss.pending"));
    }

    /** The original history if there is no file. */
    public History read() {
        try {
            byte[] bytes = Files.readAllBytes(path);
            History history =
                    HistoryObject.read(new UnsafeBuffer(bytes), bytes.length).checked();
            if (history == null) {
                throw new KestrelException(path + " is damaged; put back a sound copy, or move it aside.");
            }
            return history;
        } catch (NoSuchFileException _) {
            return History.ORIGINAL;
        } catch (IOException e) {
            throw new KestrelException("Cannot read " + path + " (" + e + "); mend it, or move it aside.", e);
        }
    }

    /** The later of this record and the pending one. */
    public History readLatest() {
        History noted = read();
        History pending = pending().read();
        return pending.id() > noted.id() ? pending : noted;
    }

    /** For advice, which a damaged file must not hold up. A node with the flag refuses that file, and says why. */
    public History readLatestIfSound() {
        try {
            return readLatest();
        } catch (KestrelException _) {
            return History.ORIGINAL;
        }
    }

    /** Before a loss is accepted, since one that is not noted could be undone by the next. */
    public void requireWritable() {
        try {
            OperatorFile.requireReplaceable(path, bytesOf(History.ORIGINAL), OperatorFile.Access.PUBLIC);
        } catch (IOException e) {
            throw new KestrelException(
                    "The loss could not be noted, as " + path
                            + " cannot be written; run this node by hand, and let its user write"
                            + " that folder until the loss has been accepted.",
                    e);
        }
    }

    /** Returns false after a warning if it fails, as the loss has been accepted by now. */
    public boolean write(History history) {
        try {
            OperatorFile.replace(path, bytesOf(history), OperatorFile.Access.PUBLIC);
            return true;
        } catch (IOException e) {
            Errors.say("The loss cannot be noted in " + path + " (" + e
                    + "); never accept another on a folder from before this one, as what was given up would return.");
            return false;
        }
    }

    private static byte[] bytesOf(History history) {
        byte[] bytes = new byte[HistoryObject.MAX_BYTES];
        int length = HistoryObject.write(history, new UnsafeBuffer(bytes));
        return Arrays.copyOf(bytes, length);
    }

    /** With its pending record. A new stream has had no loss. */
    public void delete() {
        try {
            OperatorFile.delete(pending().path);
            OperatorFile.delete(path);
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot delete " + path + " or its .pending, which are out of date; move them aside.", e);
        }
    }
}
