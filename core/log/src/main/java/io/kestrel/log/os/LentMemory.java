package io.kestrel.log.os;

import io.kestrel.log.Memory;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Another memory, whose private buffers give their pages back to the system when this is closed, however long the collector
 * takes to come. Their addresses stay theirs until then, so a stray access finds zeros and cannot crash the process.
 */
public final class LentMemory implements Memory, AutoCloseable {
    private final Memory shared;
    private final List<UnsafeBuffer> lent = new ArrayList<>();

    public LentMemory(Memory shared) {
        this.shared = shared;
    }

    @Override
    public synchronized UnsafeBuffer allocate(int bytes) {
        lent.add(Pages.touch(Pages.sparse(bytes)));
        return lent.getLast();
    }

    @Override
    public Region create(String name, int bytes) {
        return shared.create(name, bytes);
    }

    @Override
    public Region publish(String name, int bytes) {
        return shared.publish(name, bytes);
    }

    @Override
    public Region open(String name, boolean writable) {
        return shared.open(name, writable);
    }

    @Override
    public List<String> names() {
        return shared.names();
    }

    @Override
    public Inbox openInbox(String name, int bytes) {
        return shared.openInbox(name, bytes);
    }

    @Override
    public boolean hasInbox(String name) {
        return shared.hasInbox(name);
    }

    @Override
    public Offer offer(String inbox, String name, int bytes) {
        return shared.offer(inbox, name, bytes);
    }

    @Override
    public Memory under(String folder) {
        return shared.under(folder);
    }

    @Override
    public void remove(String name) {
        shared.remove(name);
    }

    @Override
    public synchronized void close() {
        lent.forEach(Pages::discard);
        lent.clear();
    }
}
