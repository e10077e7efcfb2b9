package io.kestrel.sim.world;

import io.kestrel.archive.cold.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;

/** The cold tier's store. It can be down or slow, a failed write may still land, and an upload may arrive damaged. */
public final class Bucket {

    private final World world;
    private final TreeMap<String, byte[]> objects = new TreeMap<>();
    private final double interleaving;
    private final Set<Task> callers = new LinkedHashSet<>();

    private Predicate<Machine> affected = machine -> false;
    private double failures;
    private long slownessNs;
    private double damagedUploads;

    public Bucket(World world, double interleaving) {
        this.world = world;
        this.interleaving = interleaving;
    }

    /** What those hosts meet from now on. */
    public void trouble(Predicate<Machine> hosts, double failureShare, long extraNs) {
        affected = hosts;
        failures = failureShare;
        slownessNs = extraNs;
    }

    /** Until it heals, that share of the troubled hosts' uploads arrives damaged, besides those that are unlucky. */
    public void damageUploads(double share) {
        damagedUploads = share;
    }

    public void heal() {
        affected = machine -> false;
        damagedUploads = 0;
    }

    /** Ends the calls that are under way. Otherwise they stay as slow as they began, though the store has healed. */
    public void answerSlowCalls() {
        callers.forEach(Task::onStoreAnswered);
    }

    /** The objects by name. The caller must not change their bytes. */
    public NavigableMap<String, byte[]> objects() {
        return objects;
    }

    public Store connect(Program program) {
        return new Client(program);
    }

    private final class Client implements Store {
        private final Program program;

        Client(Program program) {
            this.program = program;
        }

        @Override
        public void put(String name, UnsafeBuffer from, int length) {
            step();
            byte[] bytes = new byte[length];
            from.getBytes(0, bytes);
            if (name.endsWith(".zst")
                    && (isUnlucky()
                            || (damagedUploads > 0
                                    && affected.test(program.machine)
                                    && world.chance(damagedUploads)))) {
                world.mark(Mark.UPLOAD_DAMAGED);
                bytes[world.random().nextInt(length)] ^= 1;
            }
            objects.put(name, bytes);
            world.note("uploads %s", name);
            step();
        }

        @Override
        public int get(String name, long offset, UnsafeBuffer into, int length) {
            step();
            byte[] bytes = objects.get(name);
            int count = bytes == null ? MISSING : Math.clamp(bytes.length - offset, 0, length);
            if (count > 0) {
                into.putBytes(0, bytes, (int) offset, count);
            }
            step();
            return count;
        }

        @Override
        public List<String> list(int limit) {
            step();
            List<String> names = objects.keySet().stream().limit(limit).toList();
            step();
            return names;
        }

        @Override
        public void delete(String name) {
            step();
            objects.remove(name);
            world.note("expires %s", name);
            world.mark(Mark.EXPIRED_IN_STORE);
            step();
        }

        /** A slow call returns at once, and its thread pays before its next cycle. */
        private void step() {
            Task caller = world.running;
            if (caller != null && program.isAlive() && world.chance(interleaving)) {
                world.interleave();
            }
            if (!program.isAlive()) {
                throw new Killed();
            }
            if (caller != null) {
                callers.add(caller);
                caller.awaitStore(
                        world.random().nextLong(World.MS + (affected.test(program.machine) ? slownessNs : 0)));
            }
            if (isUnlucky()) {
                world.mark(Mark.STORE_CALL_FAILED);
                throw new UncheckedIOException("the store is down", new IOException());
            }
        }

        private boolean isUnlucky() {
            return affected.test(program.machine) && world.chance(failures);
        }
    }
}
