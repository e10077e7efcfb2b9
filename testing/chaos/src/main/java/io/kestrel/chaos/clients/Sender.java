package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.Connection;
import io.kestrel.client.Failure;
import io.kestrel.client.Publisher;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;

/** One publisher. Most of its offers are new; some repeat an earlier number, with the same bytes or with others. */
final class Sender implements Publisher.Listener {
    private static final int REPEATS_PER_THOUSAND = 10;
    private static final int LANDMARK_GAP = 256;
    private static final int RECENT = 20;

    private final Account account;
    private final Venue venue;
    private final Diary diary;
    private final RandomGenerator random;
    private final int id;
    private final Publisher publisher;
    private final Queue<Long> offeredNs = new ArrayDeque<>();
    /** Whether it sends its predecessor's unanswered messages again, or other bytes under their numbers. */
    private final boolean resumes;

    private boolean opened;
    private long pushedBack;

    Sender(Venue venue, Diary diary, RandomGenerator random, int id, Account account, Connection connection) {
        this.venue = venue;
        this.diary = diary;
        this.random = random;
        this.id = id;
        this.account = account;
        this.resumes = random.nextBoolean();
        diary.write(new Event.Opening(System.nanoTime(), id, account.client, account.habit));
        publisher = account.habit == Event.Habit.TWIN
                ? connection.twin(account.client, this)
                : connection.publisher(account.client, this);
    }

    /** Returns whether the offer was accepted. */
    boolean offer() {
        if (publisher.state() != Publisher.State.OPEN) {
            return false;
        }
        if (!opened) {
            opened = true;
            diary.write(new Event.Opened(System.nanoTime(), id, publisher.lastSequenced()));
        }
        long next = publisher.nextSeq();
        if (next == 1 || random.nextInt(1000) >= REPEATS_PER_THOUSAND) {
            return offer(next, resumes ? account.again(next, random) : account.fresh(next, random));
        }
        long seq = random.nextLong(random.nextInt(4) == 0 ? 1 : Math.max(1, next - RECENT), next);
        boolean differs = account.habit != Event.Habit.TWIN && random.nextInt(4) == 0;
        return offer(seq, differs ? account.payload(random.nextLong()) : account.again(seq, random));
    }

    boolean awaitsAnswer() {
        return !offeredNs.isEmpty();
    }

    /** After its connection has been closed. */
    void onClosed() {
        diary.write(new Event.Closed(System.nanoTime(), id, pushedBack));
    }

    @Override
    public void onSequenced(long seq, long position, boolean duplicate) {
        diary.write(new Event.Acked(System.nanoTime(), id, seq, position, duplicate));
        venue.newest.accumulateAndGet(position, Math::max);
        account.servedNs = Objects.requireNonNullElse(offeredNs.poll(), Long.MIN_VALUE);
        if (!duplicate && random.nextInt(LANDMARK_GAP) == 0) {
            venue.landmarks.add(position);
        }
    }

    @Override
    public void onFailed(long seq, Failure failure) {
        diary.write(new Event.Failed(System.nanoTime(), id, seq, failure));
        offeredNs.poll();
    }

    private boolean offer(long seq, byte[] bytes) {
        long nowNs = System.nanoTime();
        if (publisher.offer(seq, Account.topicOf(bytes), new UnsafeBuffer(bytes), 0, bytes.length)
                != Publisher.Offer.ACCEPTED) {
            pushedBack++;
            return false;
        }
        diary.write(new Event.Offered(nowNs, id, seq, Diary.digest(bytes)));
        offeredNs.add(nowNs);
        return true;
    }
}
