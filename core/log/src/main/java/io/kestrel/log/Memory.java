package io.kestrel.log;

import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A host's memory. Shared regions have names, outlive their process, and vanish when the host loses power. */
public interface Memory {
    /** Private memory: zeroed, touched, aligned for direct I/O if it is a page or more, and freed by the collector. */
    UnsafeBuffer allocate(int bytes);

    /** As {@link #allocate}, but when thousands of sessions open at once, most get pages that are made only on first use. */
    default UnsafeBuffer allocateForSession(int bytes) {
        return allocate(bytes);
    }

    /** A zeroed, touched region. It takes over the name; whoever has mapped an earlier region keeps that one. */
    Region create(String name, int bytes);

    /** As {@link #create}, but until the region is closed, readers can open it even if something else frees its name. */
    default Region publish(String name, int bytes) {
        return create(name, bytes);
    }

    /** Maps the region of that name, or returns null if there is none that this process may map. */
    Region open(String name, boolean writable);

    default boolean exists(String name) {
        try (Region region = open(name, false)) {
            return region != null;
        }
    }

    /** The names that are in use, as far as this memory can list them now. */
    default List<String> names() {
        return List.of();
    }

    /** Whether shared regions are kept in memory, as they should be, and not on a disk that could be restored. */
    default boolean isVolatile() {
        return true;
    }

    /** Names the host's present boot; 0 if that is not known. */
    default long bootId() {
        return 0;
    }

    /** Frees the name, if it is in use. Existing mappings stay valid. */
    void remove(String name);

    /** Lets other processes {@link #offer} regions of that size to this one. It takes over the name. */
    Inbox openInbox(String name, int bytes);

    /** As {@link #openInbox}, for regions that this process only watches. In a memory without rosters, no offer finds that name. */
    default Roster openRoster(String name, int bytes) {
        return _ -> {};
    }

    /** Whether it is worth making an {@link #offer} again, where the last found no inbox. */
    default boolean hasInbox(String name) {
        return false;
    }

    /**
     * Makes a zeroed, touched region that only this process and the owner of that inbox can map, and that neither can cut short.
     * Returns null if there is no such inbox that this process may use, and throws for a failure that may pass.
     */
    Offer offer(String inbox, String name, int bytes);

    /** The same cluster's memory on this host, as a process has it whose setting {@code shared_memory} is that. */
    default Memory under(String folder) {
        return this;
    }

    /** Where regions come from processes that are not trusted. It belongs to one thread. */
    interface Inbox extends AutoCloseable {
        /** Hands over the region that has been offered under that name, once. Returns null if none has arrived. It never waits. */
        Region take(String name);

        /** As {@link #take}, for an owner that wants every region, whatever its name. */
        Region takeNext();

        /** What keeps senders out that only the operator can mend, or null. */
        default String trouble() {
            return null;
        }

        @Override
        void close();
    }

    /** The regions that have been offered under one name, each until about a second after its sender has closed it or died. */
    interface Roster extends AutoCloseable {
        /** Passes a copy of each region, which is valid during the call. It makes system calls, so it is not for a thread that carries messages. */
        void forEach(Consumer<DirectBuffer> action);

        @Override
        default void close() {}
    }

    /** The sender's mapping of a region that it has offered. */
    interface Offer extends Region {
        /** Whether the inbox has dealt with it, so that its owner can {@link Inbox#take} it now or never. */
        boolean hasArrived();

        /** For a sender that will never ask {@link #hasArrived}: frees what that needs. The offer stands. */
        default void stopWaiting() {}
    }

    /** One mapping of a shared region. */
    interface Region extends AutoCloseable {
        UnsafeBuffer buffer();

        /**
         * For a writer: frees the pages from that offset on, however long others keep them mapped. What they then read there is
         * undefined. The offset is a multiple of 4,096.
         */
        default void discardFrom(int offset) {}

        @Override
        void close();
    }
}
