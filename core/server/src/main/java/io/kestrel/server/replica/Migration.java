package io.kestrel.server.replica;

import io.kestrel.archive.Anchor;
import io.kestrel.archive.Disk;
import io.kestrel.archive.RecordType;
import io.kestrel.archive.SmallFiles;
import io.kestrel.archive.TwoSlotFile;
import io.kestrel.client.Cluster;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a data folder from file format 1 to 2, at a start and before anything else reads it. Segments and seals stay as they are.
 *
 * <ul>
 *   <li>Each file is rewritten in place, one slot at a time, so a crash leaves its record in one format or the other.
 *   <li>The ballot goes first. Builds of format 1 refuse the folder from then on, so none of them sees a file that it cannot read.
 *   <li>The ballot says that the migration is unfinished until its last step. Only until then is a slot of format 1 believed.
 * </ul>
 *
 * A folder without a ballot does not say which format it has, so it is migrated as well.
 */
final class Migration {
    private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
    private static final List<String> OBSOLETE = List.of("time", "clock", "sightings");
    /** Bad sectors in these stop no start, and so no migration. */
    private static final List<String> DISPOSABLE = List.of("given-up", "retention", "size-limits", "scrubbed");

    private Migration() {}

    /** Throws, before it writes anything, if the folder is not that node's in that cluster. */
    static void run(Cluster cluster, SmallFiles present) {
        SmallFiles files = FormatOne.orPresent(present, cluster.size());
        HardStateFile.Contents ballot = HardStateFile.readOwn(cluster, files);
        if (ballot != null && !ballot.isMigrating()) {
            return;
        }
        Disk disk = files.disk();
        if (ballot != null) {
            // An anchor is made only after the migration, so a backup from before that has been written over this
            // folder.
            new Anchor(disk).disown();
        }
        FormatOne.names().forEach(name -> rewrite(files, name));
        OBSOLETE.forEach(disk::delete);
        disk.syncFolder();
        if (ballot != null) {
            TwoSlotFile<HardStateFile.Contents> file = files.open(HardStateFile.TYPE);
            file.read();
            file.write(ballot.migrated());
            file.write(ballot.migrated());
            LOG.info("The data folder now has file format 2, which earlier releases refuse");
        }
    }

    private static void rewrite(SmallFiles files, String name) {
        try {
            files.open(RecordType.ofLong(name)).rewrite();
        } catch (TwoSlotFile.Unreadable e) {
            if (!DISPOSABLE.contains(name)) {
                throw e;
            }
        }
    }
}
