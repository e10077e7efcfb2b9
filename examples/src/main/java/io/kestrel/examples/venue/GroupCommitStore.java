package io.kestrel.examples.venue;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Date;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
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
 *
 * <p>QuickFIX/J only logs a failure of its store. So the first failure is kept, and every later commit throws it. One thread at a time may use the store.
 */
final class GroupCommitStore implements MessageStore {
    private static final int MAX_GROUP_MESSAGES = 1000;
    private static final int MAX_UNSEQUENCED_ORDERS = 1000;

    private record Unsequenced(int number, long sinceNs, CompletableFuture<?> sequenced) {}

    /** Is told of each reset, whoever asks for it. */
    interface ResetListener {
        void beforeReset() throws IOException;

        void afterReset() throws IOException;
    }

    private interface FileAction {
        void run() throws IOException;
    }

    private final MessageStore files;
    private final Path filesWithoutSuffix;
    private final Queue<Runnable> heldSends = new ArrayDeque<>();
    private final Queue<Unsequenced> unsequenced = new ArrayDeque<>();
    /** The MsgSeqNums that the present connection has brought, and that are not yet counted. */
    private final NavigableSet<Integer> arrived = new TreeSet<>();

    private Date creationTime;
    private int nextTargetNumber;
    private int nextSenderNumber;
    private int committedSenderNumber;
    /** A sync that fails may have dropped its writes, so a later one that succeeds proves nothing. */
    private IOException failure;
    /** The thread that will call {@link #commit} itself. Any other thread's message is committed at once. */
    private Thread groupingThread;

    private ResetListener resetListener;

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

    void noteArrival(int number) {
        arrived.add(number);
    }

    /** At the end of a connection, whose uncounted messages must come again. */
    void forgetArrivals() {
        arrived.clear();
    }

    boolean hasRoomForAnOrder() {
        forgetSequenced();
        return unsequenced.size() < MAX_UNSEQUENCED_ORDERS;
    }

    /** Keeps the message that is being received out of the count on disk until it has been sequenced. */
    void countOnlyAfter(CompletableFuture<?> sequenced) {
        unsequenced.add(new Unsequenced(nextTargetNumber, System.nanoTime(), sequenced));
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
    void groupThisThreadsMessages() {
        groupingThread = Thread.currentThread();
    }

    void listenForResets(ResetListener listener) {
        resetListener = listener;
    }

    /** Makes the folder's names last through a power loss, and the time of the last reset. */
    void syncFolder() throws IOException {
        sync("session");
        try (FileChannel folder = FileChannel.open(filesWithoutSuffix.getParent())) {
            folder.force(true);
        }
    }

    /** Runs the sends in order and one at a time, each once all that was stored before it is on disk. */
    void whenCommitted(Runnable send) throws IOException {
        heldSends.add(send);
        if (uncommittedMessages() == 0) {
            commit();
        }
    }

    /** Syncs what has been stored, and sends what has waited for that. */
    void commit() throws IOException {
        useFiles(() -> {
            boolean hasMessages = uncommittedMessages() != 0;
            if (hasMessages) {
                sync("body", "header");
                files.setNextSenderMsgSeqNum(nextSenderNumber);
                sync("senderseqnums");
            }
            // Only now, so that a rejected message is never counted without its Reject.
            writeReceivedCount();
            if (hasMessages) {
                sync("targetseqnums");
            }
        });
        committedSenderNumber = nextSenderNumber;
        while (!heldSends.isEmpty()) {
            heldSends.remove().run();
        }
    }

    @Override
    public boolean set(int number, String message) throws IOException {
        useFiles(() -> files.set(number, message));
        return true;
    }

    @Override
    public void get(int first, int last, Collection<String> messages) throws IOException {
        useFiles(() -> files.get(first, last, messages));
    }

    @Override
    public int getNextSenderMsgSeqNum() {
        return nextSenderNumber;
    }

    @Override
    public void setNextSenderMsgSeqNum(int next) throws IOException {
        nextSenderNumber = next;
        if (!Thread.currentThread().equals(groupingThread) || uncommittedMessages() >= MAX_GROUP_MESSAGES) {
            commit();
        }
    }

    @Override
    public void incrNextSenderMsgSeqNum() throws IOException {
        setNextSenderMsgSeqNum(nextSenderNumber + 1);
    }

    @Override
    public int getNextTargetMsgSeqNum() {
        return nextTargetNumber;
    }

    @Override
    public void setNextTargetMsgSeqNum(int next) {
        nextTargetNumber = next;
        arrived.headSet(next).clear();
    }

    /** QuickFIX/J also calls this when it refuses a message of a higher number, such as a Logon. That must not count the one that is still missing. */
    @Override
    public void incrNextTargetMsgSeqNum() {
        if (arrived.contains(nextTargetNumber)) {
            setNextTargetMsgSeqNum(nextTargetNumber + 1);
        }
    }

    /** The time of the last reset, which names the present run of sequence numbers. */
    long run() {
        return creationTime.toInstant().toEpochMilli();
    }

    @Override
    public Date getCreationTime() {
        return creationTime;
    }

    @Override
    public void reset() throws IOException {
        commit();
        useFiles(() -> {
            resetListener.beforeReset();
            files.reset();
            syncFolder();
            resetListener.afterReset();
        });
        unsequenced.clear();
        readCounts();
    }

    /** There is nothing to read again, as the gateway locks its folder. */
    @Override
    public void refresh() {}

    private void useFiles(FileAction action) throws IOException {
        if (failure == null) {
            try {
                action.run();
                return;
            } catch (IOException e) {
                failure = new IOException(filesWithoutSuffix + " has failed (" + e + "); check its disk.", e);
            }
        }
        throw failure;
    }

    private void writeReceivedCount() throws IOException {
        forgetSequenced();
        int next = unsequenced.isEmpty() ? nextTargetNumber : unsequenced.element().number;
        if (next != files.getNextTargetMsgSeqNum()) {
            files.setNextTargetMsgSeqNum(next);
        }
    }

    private void forgetSequenced() {
        while (!unsequenced.isEmpty() && unsequenced.element().sequenced.isDone()) {
            unsequenced.remove();
        }
    }

    private void readCounts() throws IOException {
        creationTime = files.getCreationTime();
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
