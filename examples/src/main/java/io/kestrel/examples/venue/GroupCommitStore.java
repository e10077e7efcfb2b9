package io.kestrel.examples.venue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Date;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import quickfix.FileStoreFactory;
import quickfix.FileUtil;
import quickfix.MessageStore;
import quickfix.SessionID;
import quickfix.SessionSettings;

/**
 * QuickFIX/J's file store with group commit: a run of reports shares its syncs, where the store alone makes three for each message.
 *
 * <p>No message is sent before it is on disk. The messages are synced before their count is written, so a crash leaves only unsent messages
 * uncounted. The count of received messages leaves out orders that are not yet in the stream, and is synced along with them. If a power loss sets that back, {@link FixOrderEntry} recognises the resends.
 */
final class GroupCommitStore implements MessageStore {
    private static final int MAX_GROUP_MESSAGES = 1000;
    private static final int MAX_UNSEQUENCED_ORDERS = 1000;

    private record Unsequenced(int number, long sinceNs, CompletableFuture<?> sequenced) {}

    private final MessageStore files;
    private final Path filesWithoutSuffix;
    private final Queue<Runnable> heldSends = new ArrayDeque<>();
    private final Queue<Unsequenced> unsequenced = new LinkedBlockingQueue<>();
    private volatile int nextTargetNumber;
    private volatile int nextSenderNumber;
    private int committedSenderNumber;
    /** A sync that fails may have dropped its writes, so a later one that succeeds proves nothing. */
    private boolean hasSyncFailed;
    /** The thread that will call {@link #commit} itself. Any other thread's message is committed at once. */
    private Thread groupingThread;

    private Runnable beforeReset = () -> {};

    GroupCommitStore(Path folder, SessionID id) throws IOException {
        SessionSettings settings = new SessionSettings();
        settings.setString(id, FileStoreFactory.SETTING_FILE_STORE_PATH, folder.toString());
        // Beyond its index, the store would resend the first message stored under a number, even one that a crash left
        // uncounted.
        settings.setLong(id, FileStoreFactory.SETTING_FILE_STORE_MAX_CACHED_MSGS, Integer.MAX_VALUE);
        files = new FileStoreFactory(settings).create(id);
        filesWithoutSuffix = folder.resolve(FileUtil.sessionIdFileName(id));
        readCounts();
    }

    /** Keeps the message that is being received out of the count on disk until it has been sequenced. Waits if too many have not. */
    void countOnlyAfter(CompletableFuture<?> sequenced) {
        unsequenced.add(new Unsequenced(nextTargetNumber, System.nanoTime(), sequenced));
        if (unsequenced.size() >= MAX_UNSEQUENCED_ORDERS) {
            unsequenced.element().sequenced.join();
        }
    }

    /** How long the oldest order has waited that is not yet in the stream. */
    Duration longestWait() {
        return unsequenced.stream()
                .filter(order -> !order.sequenced.isDone())
                .findFirst()
                .map(order -> Duration.ofNanos(System.nanoTime() - order.sinceNs))
                .orElse(Duration.ZERO);
    }

    /** From now on, what this thread stores waits for a {@link #commit}. */
    synchronized void groupThisThreadsMessages() {
        groupingThread = Thread.currentThread();
    }

    synchronized void runBeforeEachReset(Runnable action) {
        beforeReset = action;
    }

    /** Runs the sends in order and one at a time, each once all that was stored before it is on disk. */
    synchronized void whenCommitted(Runnable send) throws IOException {
        heldSends.add(send);
        if (uncommittedMessages() == 0) {
            commit();
        }
    }

    /** Syncs what has been stored, and sends what has waited for that. */
    synchronized void commit() throws IOException {
        if (uncommittedMessages() != 0) {
            if (hasSyncFailed) {
                throw new IOException(filesWithoutSuffix + " could not be synced; check its disk.");
            }
            hasSyncFailed = true;
            sync("body", "header");
            files.setNextSenderMsgSeqNum(nextSenderNumber);
            sync("senderseqnums", "targetseqnums");
            hasSyncFailed = false;
            committedSenderNumber = nextSenderNumber;
        }
        while (!heldSends.isEmpty()) {
            heldSends.remove().run();
        }
    }

    @Override
    public synchronized boolean set(int number, String message) throws IOException {
        return files.set(number, message);
    }

    @Override
    public synchronized void get(int first, int last, Collection<String> messages) throws IOException {
        files.get(first, last, messages);
    }

    @Override
    public int getNextSenderMsgSeqNum() {
        return nextSenderNumber;
    }

    @Override
    public synchronized void setNextSenderMsgSeqNum(int next) throws IOException {
        nextSenderNumber = next;
        if (!Thread.currentThread().equals(groupingThread) || uncommittedMessages() >= MAX_GROUP_MESSAGES) {
            commit();
        }
    }

    @Override
    public synchronized void incrNextSenderMsgSeqNum() throws IOException {
        setNextSenderMsgSeqNum(nextSenderNumber + 1);
    }

    @Override
    public int getNextTargetMsgSeqNum() {
        return nextTargetNumber;
    }

    @Override
    public void setNextTargetMsgSeqNum(int next) throws IOException {
        nextTargetNumber = next;
        while (!unsequenced.isEmpty() && unsequenced.element().sequenced.isDone()) {
            unsequenced.remove();
        }
        files.setNextTargetMsgSeqNum(unsequenced.isEmpty() ? next : unsequenced.element().number);
    }

    @Override
    public void incrNextTargetMsgSeqNum() throws IOException {
        setNextTargetMsgSeqNum(nextTargetNumber + 1);
    }

    @Override
    public Date getCreationTime() throws IOException {
        return files.getCreationTime();
    }

    @Override
    public synchronized void reset() throws IOException {
        commit();
        beforeReset.run();
        files.reset();
        unsequenced.clear();
        readCounts();
    }

    /** There is nothing to read again, as the gateway locks its folder. */
    @Override
    public void refresh() {}

    private void readCounts() throws IOException {
        nextTargetNumber = files.getNextTargetMsgSeqNum();
        nextSenderNumber = files.getNextSenderMsgSeqNum();
        committedSenderNumber = nextSenderNumber;
    }

    private int uncommittedMessages() {
        return nextSenderNumber - committedSenderNumber;
    }

    private void sync(String... suffixes) throws IOException {
        for (String suffix : suffixes) {
            try (FileChannel file =
                    FileChannel.open(Path.of(filesWithoutSuffix + "." + suffix), StandardOpenOption.WRITE)) {
                file.force(false);
            }
        }
    }
}
