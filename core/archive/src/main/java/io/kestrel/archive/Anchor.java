package io.kestrel.archive;

import java.util.HexFormat;
import java.util.List;

/**
 * A file whose name states the file's own {@linkplain Disk.File#id ID}, so that a copy of it bears a wrong name. It shows that a
 * backup was written over the folder's files, as by {@code cp -a}, which leaves their IDs as they were.
 *
 * <p>The anchor is renamed when the node starts and when it stops. An older backup therefore has its anchor under a name that the
 * folder has given up, and putting that back makes a new file. Change times would show such a copy too, but {@code chown -R}
 * changes those as well, and some container platforms run that at every start.
 */
public final class Anchor {
    private static final String PREFIX = "anchor-";
    private static final String PARTIAL = "anchor.partial";

    private final Disk disk;
    private final List<String> found;

    /** Null if the folder has no anchor of its own yet. */
    private String own;

    public Anchor(Disk disk) {
        this.disk = disk;
        this.found = disk.list(name -> name.startsWith(PREFIX) && name.matches(PREFIX + "\\p{XDigit}{16}-\\d{1,18}"));
        this.own = found.stream().filter(this::bearsItsOwnId).findFirst().orElse(null);
    }

    /** Whether the folder held an anchor that was made as another file. */
    public boolean showsCopy() {
        return found.size() > (own == null ? 0 : 1);
    }

    /** Once whatever follows from {@link #showsCopy} is durable: removes the evidence. */
    public void dropCopies() {
        found.stream().filter(name -> !name.equals(own)).forEach(disk::delete);
    }

    /** Gives the anchor a name that no backup has. A full disk must not stop a node, so there it does nothing. */
    public void renew() {
        try {
            String from = own != null ? own : PARTIAL;
            String to = own != null ? next(own) : createPartial();
            disk.rename(from, to);
            own = to;
        } catch (Disk.NoRoom _) {
            // The IDs in the small files still show most copies.
        }
        disk.syncFolder();
    }

    /** Leaves the evidence of a copy, for a caller that has found other evidence and is about to destroy that. */
    public void disown() {
        if (own != null) {
            disk.rename(own, PREFIX + HexFormat.of().toHexDigits(0L) + "-1");
            disk.syncFolder();
            own = null;
        }
    }

    private String createPartial() {
        try (Disk.File file = disk.create(PARTIAL, disk.blockBytes())) {
            return stem(file) + 1;
        }
    }

    private boolean bearsItsOwnId(String name) {
        try (Disk.File file = disk.open(name)) {
            return file != null && name.startsWith(stem(file));
        }
    }

    private static String next(String name) {
        int count = name.lastIndexOf('-') + 1;
        return name.substring(0, count) + (Long.parseLong(name.substring(count)) + 1);
    }

    private static String stem(Disk.File file) {
        return PREFIX + HexFormat.of().toHexDigits(file.id()) + "-";
    }
}
