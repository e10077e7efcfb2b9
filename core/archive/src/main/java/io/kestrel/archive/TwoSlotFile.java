package io.kestrel.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A small file, which holds one record. For one thread at a time.
 *
 * <ul>
 *   <li>Its two {@link Slot}s are written in turn, and never the one with the latest record, so a torn write leaves that record.
 *   <li>A slot counts only if it names this file, this cluster and this node. Any other is treated as damage.
 *   <li>What has been read or written is durable.
 * </ul>
 */
public final class TwoSlotFile<T> {
    /** The disk answers, but bad sectors have left the file no intact slot. */
    public static final class Unreadable extends UncheckedIOException {
        private static final long serialVersionUID = 1;

        Unreadable(String name) {
            super(
                    "cannot read the file " + name
                            + " in the data folder; check the disk, and if it has failed, replace it",
                    new IOException("unreadable"));
        }
    }

    private static final int COUNT = 2;
    /** The file ID in what is written to a copy until that is {@linkplain #adopt adopted}, so that no write destroys the evidence. */
    private static final long ANOTHER_FILE = 2;

    private final SmallFiles folder;
    private final Disk disk;
    private final RecordType<T> type;
    private final UnsafeBuffer block;
    private final Fields body;
    private final Checksum checksum = new Checksum();

    private long serial;
    private long fileId;
    private boolean isCopy;
    private boolean isAdopted;
    private Disk.File kept;

    TwoSlotFile(SmallFiles folder, RecordType<T> type) {
        this.folder = folder;
        this.disk = folder.disk();
        this.type = type;
        this.block = folder.memory().allocate(disk.blockBytes());
        this.body = new Fields(new UnsafeBuffer(block, Slot.BODY, block.capacity() - Slot.BODY - Checksum.BYTES));
    }

    /** The latest intact record; null if there is none. A file that cannot be read, or that a newer build wrote, is an error. */
    public T read() {
        Slot latest = readLatest();
        return latest == null ? null : type.reader().apply(new Fields(latest.body()));
    }

    /** As {@link #read}, for the file's owner at a start: a slot that is damaged is written again. */
    public T readAndRepair() {
        T latest = read();
        for (int slot = 0; slot < COUNT && latest != null && !isUndamaged(); slot++) {
            write(latest);
        }
        return latest;
    }

    /** Whether the file is there with every bit as it was written, in the older slot too. */
    public boolean isUndamaged() {
        try (Disk.File file = disk.open(type.name())) {
            return readSlots(file).stream()
                            .filter(slot -> isOwn(slot) && slot.isPristine())
                            .count()
                    == COUNT;
        }
    }

    /** Whether a read has found a record that was written to another file, of which this one is a copy. */
    public boolean isCopy() {
        return isCopy;
    }

    /** Once whatever follows from {@link #isCopy} is durable: has the next start take the file for an original. */
    public void adopt() {
        isAdopted = true;
        if (isCopy) {
            rewrite();
        }
    }

    /** Who wrote the file, be that another node or cluster; empty if no slot is intact. */
    public Optional<SmallFiles.Owner> writer() {
        try (Disk.File file = disk.open(type.name())) {
            return readSlots(file).stream().map(Slot::owner).findFirst();
        }
    }

    /** Writes the latest intact record into both slots, whatever its fields are, and in the present format. Needs no new space. */
    public void rewrite() {
        Slot latest = readLatest();
        for (int slot = 0; slot < COUNT && latest != null; slot++) {
            block.setMemory(0, block.capacity(), (byte) 0);
            block.putBytes(Slot.BODY, latest.body(), 0, latest.body().capacity());
            writeBody(latest.body().capacity());
        }
    }

    /**
     * As {@link #write}, but returns false if there is no file yet and the disk has no space for one. Only a running node frees
     * room, so a file that may be missing must not keep a node from running.
     */
    public boolean writeIfRoom(T value) {
        try {
            boolean fits = serial > 0 || disk.canCreate((long) COUNT * block.capacity());
            if (fits) {
                write(value);
            }
            return fits;
        } catch (Disk.NoRoom e) {
            if (serial > 0) {
                throw e;
            }
            return false;
        }
    }

    /** Returns when the record is durable. Must follow {@link #read}. If it fails, the next write takes the same slot. */
    public void write(T value) {
        writeBody(encode(value));
    }

    /** As {@link #write}, for a file that is written so often that opening it would make too much garbage. {@link #close} must follow. */
    void writeAndKeepOpen(T value) {
        if (kept == null || !kept.hasItsName()) {
            close();
            write(value);
            kept = disk.open(type.name());
            return;
        }
        writeNextSlot(kept, encode(value));
        kept.sync();
        serial++;
    }

    void close() {
        if (kept != null) {
            kept.close();
            kept = null;
        }
    }

    /** Puts the record in the block as its body, and returns the body's length. */
    private int encode(T value) {
        block.setMemory(0, block.capacity(), (byte) 0);
        type.writer().accept(value, body);
        return body.rewind();
    }

    private void writeBody(int length) {
        Disk.File existing = serial == 0 ? null : disk.open(type.name());
        serial = existing == null ? 0 : serial;
        try (Disk.File file = existing != null ? existing : disk.create(type.name(), (long) COUNT * block.capacity())) {
            fileId = existing == null ? file.id() : fileId;
            writeNextSlot(file, length);
            if (existing == null) {
                file.write(0, block, 0, block.capacity());
            }
            file.sync();
        }
        if (existing == null) {
            disk.syncFolder();
        }
        serial++;
    }

    private void writeNextSlot(Disk.File file, int length) {
        Slot.enclose(
                block,
                length,
                serial + 1,
                folder.owner(),
                type,
                isCopy && !isAdopted ? ANOTHER_FILE : fileId,
                checksum);
        file.write((serial + 1) % COUNT * block.capacity(), block, 0, block.capacity());
    }

    private Slot readLatest() {
        try (Disk.File file = disk.open(type.name())) {
            Slot latest = readSlots(file).stream()
                    .filter(this::isOwn)
                    .max(Comparator.comparingLong(Slot::serial))
                    .orElse(null);
            if (latest == null) {
                return null;
            }
            if (latest.version() > type.version()) {
                String message = "the file " + type.name() + " in the data folder has version " + latest.version()
                        + ", and this build reads up to " + type.version()
                        + "; run the release that wrote it, or a later one";
                throw new UncheckedIOException(message, new IOException(message));
            }
            file.sync();
            serial = latest.serial();
            fileId = file.id();
            isCopy |= latest.fileId() != 0 ? latest.fileId() != fileId : file.predatesItsBirth();
            return latest;
        }
    }

    /** The intact slots that bear the file's name, whoever wrote them. The file may be null. */
    private List<Slot> readSlots(Disk.File file) {
        List<Slot> intact = new ArrayList<>();
        boolean hasBadSector = false;
        for (int index = 0; file != null && index < COUNT; index++) {
            Slot slot = null;
            int bytes = block.capacity();
            // A read may be garbled on its way, so a slot that is not intact is read once more.
            for (int reads = 0; reads < 2 && slot == null && bytes == block.capacity(); reads++) {
                bytes = BadSectors.readBlock(disk, file, (long) index * block.capacity(), block, 0);
                slot = bytes == block.capacity() ? folder.parser().apply(type.name(), block) : null;
            }
            hasBadSector |= bytes < 0;
            if (slot != null && slot.name().equals(type.name())) {
                intact.add(slot);
            }
        }
        if (hasBadSector && intact.isEmpty()) {
            throw new Unreadable(type.name());
        }
        return intact;
    }

    private boolean isOwn(Slot slot) {
        return slot.owner().equals(folder.owner());
    }
}
