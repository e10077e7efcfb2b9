package io.kestrel.server.ownership;

import io.kestrel.archive.Disk;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.Segments;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.TwoSlotFile;
import io.kestrel.archive.cold.StoreIdentity;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The file {@code store}: the latest generation of the {@link StoreIdentity} that this node or a peer has seen. */
public final class StoreRecord {
    private static final Logger LOG = LoggerFactory.getLogger(StoreRecord.class);
    private static final RecordType<Long> RECORD = RecordType.ofLong("store");

    /** In the file: no identity has been seen, but a release without identities may have uploaded from this folder. */
    private static final long MAY_HAVE_UPLOADED = -1;

    /** In the file: no identity has been seen, but {@code format} has left a probe in the store, so one without it is another. */
    private static final long FORMATTED = -2;

    private static final long NO_RECORD = Long.MIN_VALUE;

    private final TwoSlotFile<Long> file;
    private final AtomicLong generation = new AtomicLong();
    private final boolean isFormatted;
    private final boolean mayHaveUploaded;

    private long saved;

    StoreRecord(Disk disk, Segments segments) {
        this.file = segments.smallFiles().open(RECORD);
        Long found = file.read();
        this.saved = found == null ? NO_RECORD : found;
        this.isFormatted = saved == FORMATTED;
        // Releases without identities never recorded that nothing has expired. Later ones do so at their first start.
        boolean knowsOfIdentities =
                segments.expiry().hasFile() && segments.expiry().end() == 0;
        this.mayHaveUploaded = saved == MAY_HAVE_UPLOADED
                || (found == null
                        && !knowsOfIdentities
                        && !disk.list(name -> name.endsWith(".imprints")).isEmpty());
        if (saved >= 0) {
            onSeen(Math.max(saved, StoreIdentity.FIRST_GENERATION));
        }
        save();
    }

    /** Makes a new data folder remember that the cluster's store has a probe. */
    public static void expectProbe(SmallFiles files) {
        files.open(RECORD).write(FORMATTED);
    }

    /** For any thread. It is 0 until an identity has been seen; from then on, only an operator can give a store one. */
    long generation() {
        return generation.get();
    }

    /** For any thread. */
    void onSeen(long seenGeneration) {
        generation.accumulateAndGet(seenGeneration, Math::max);
    }

    boolean isFormatted() {
        return isFormatted;
    }

    boolean mayHaveUploaded() {
        return mayHaveUploaded;
    }

    /** For one thread. This goes before the first record of expiry, whose absence is what shows a folder to be an old release's. */
    void save() {
        long known = generation() > 0 ? generation() : mayHaveUploaded ? MAY_HAVE_UPLOADED : NO_RECORD;
        try {
            if (known > saved && file.writeIfRoom(known)) {
                saved = known;
            }
        } catch (UncheckedIOException e) {
            LOG.debug("The file store will be written later: {}", e.getMessage());
        }
    }
}
