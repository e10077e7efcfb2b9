package io.kestrel.sim.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What is on one disk: names and bytes, of which the unsynced may not survive a power loss. */
public final class Folder {
    private final World world;
    private final Map<String, Inode> live = new TreeMap<>();
    private final Map<String, Inode> synced = new TreeMap<>();
    private final List<Change> unsynced = new ArrayList<>();

    /** Gives a file a name, or takes away its name if that is null. */
    private record Change(Inode file, String name) {
        void applyTo(Map<String, Inode> names) {
            names.values().remove(file);
            if (name != null) {
                names.put(name, file);
            }
        }
    }

    public Folder(World world) {
        this.world = world;
    }

    public List<String> names() {
        return List.copyOf(live.keySet());
    }

    /** The synced bytes of the file that has this name for certain, or null. The caller must not change them. */
    public byte[] syncedBytes(String name) {
        Inode file = synced.get(name);
        return file == null ? null : file.synced;
    }

    /** Whether those bytes are in that file, and would be after a power loss. */
    public boolean holds(String name, int offset, byte[] bytes) {
        Inode certain = synced.get(name);
        Inode present = live.get(name);
        return certain != null
                && present != null
                && certain.holds(offset, bytes)
                && (present == certain || present.holds(offset, bytes));
    }

    /** A snapshot of what is synced, block for block, so its files keep their IDs. */
    public Folder copy() {
        Folder copy = copyFiles();
        synced.forEach((name, file) -> {
            copy.synced.get(name).id = file.id;
            copy.synced.get(name).isUnwrittenCopy = file.isUnwrittenCopy;
        });
        return copy;
    }

    /** A backup of what is synced, file by file, as {@code cp} or {@code tar} makes it. */
    public Folder copyFiles() {
        Folder copy = new Folder(world);
        synced.forEach((name, file) -> copy.synced.put(name, new Inode(file.synced.clone())));
        copy.synced.values().forEach(file -> file.isUnwrittenCopy = true);
        copy.live.putAll(copy.synced);
        return copy;
    }

    /** As {@link #copy}, but a write under way joins it on being synced, without any damage done to it meanwhile. */
    public Folder copyBeforeDamage() {
        Folder copy = copy();
        synced.forEach((name, file) -> file.passOnAtSync(copy.synced.get(name)));
        return copy;
    }

    public void losePower() {
        RandomStream random = world.stream("loss of power");
        for (Change change : unsynced) {
            if (random.chance(0.5)) {
                change.applyTo(synced);
            } else {
                world.mark(Mark.FOLDER_CHANGE_LOST);
            }
        }
        unsynced.clear();
        live.clear();
        live.putAll(synced);
        live.values().forEach(file -> file.loseUnsynced(world, random));
    }

    /** As on a device that does not write a sector whole or not at all. */
    public void losePowerAndGarbleSectors() {
        RandomStream random = world.stream("garbled sectors");
        live.values().forEach(file -> file.garbleUnsynced(random));
        losePower();
    }

    public int length(String name) {
        return live.get(name).live.length;
    }

    public void flipBit(String name, int offset, int bit) {
        live.get(name).flipBit(offset, bit);
    }

    /** Damage: the bytes are there at once, and after a power loss too. */
    public void overwrite(String name, int offset, byte[] bytes) {
        live.get(name).overwrite(offset, bytes);
    }

    /** Damage: the file is replaced by the one that has its name in the other folder. */
    public void restore(String name, Folder older) {
        lose(name);
        live.put(name, new Inode(older.syncedBytes(name).clone()));
        synced.put(name, live.get(name));
    }

    /** An operator makes an empty file. */
    public void touch(String name) {
        synced.put(name, live.computeIfAbsent(name, absent -> new Inode(new byte[0])));
    }

    public void truncate(String name, int bytes) {
        Inode file = live.get(name);
        file.live = Arrays.copyOf(file.live, bytes);
        file.synced = Arrays.copyOf(file.synced, bytes);
    }

    public void lose(String name) {
        Inode file = live.remove(name);
        synced.values().remove(file);
        unsynced.removeIf(change -> change.file == file);
    }

    Inode find(String name) {
        return live.get(name);
    }

    /** Null if the file has been deleted. */
    String nameOf(Inode file) {
        for (Map.Entry<String, Inode> entry : live.entrySet()) {
            if (entry.getValue() == file) {
                return entry.getKey();
            }
        }
        return null;
    }

    void name(Inode file, String name) {
        unsynced.add(new Change(file, name));
        unsynced.getLast().applyTo(live);
    }

    void sync() {
        unsynced.clear();
        synced.clear();
        synced.putAll(live);
    }

    long usedBytes() {
        return live.values().stream().mapToLong(file -> file.live.length).sum();
    }
}
