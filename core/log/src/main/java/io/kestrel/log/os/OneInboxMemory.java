package io.kestrel.log.os;

import io.kestrel.log.Memory;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Another memory, in which a publisher finds only the inbox of that name. A test on one machine uses it to treat a relay as near and the
 * nodes as remote.
 */
public record OneInboxMemory(Memory shared, String inboxName) implements Memory {
    @Override
    public boolean hasInbox(String name) {
        return name.equals(inboxName) && shared.hasInbox(name);
    }

    @Override
    public Offer offer(String inbox, String name, int bytes) {
        return inbox.equals(inboxName) ? shared.offer(inbox, name, bytes) : null;
    }

    @Override
    public UnsafeBuffer allocate(int bytes) {
        return shared.allocate(bytes);
    }

    @Override
    public UnsafeBuffer allocateForSession(int bytes) {
        return shared.allocateForSession(bytes);
    }

    @Override
    public Region create(String name, int bytes) {
        return shared.create(name, bytes);
    }

    @Override
    public Region open(String name, boolean writable) {
        return shared.open(name, writable);
    }

    @Override
    public Inbox openInbox(String name, int bytes) {
        return shared.openInbox(name, bytes);
    }

    @Override
    public void remove(String name) {
        shared.remove(name);
    }
}
