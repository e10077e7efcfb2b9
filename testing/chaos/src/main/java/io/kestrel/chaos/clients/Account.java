package io.kestrel.chaos.clients;

import io.kestrel.chaos.history.Event;
import io.kestrel.log.Geometry;
import io.kestrel.log.Topic;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.collections.Long2LongHashMap;

/** A client ID, and what its publishers remember of its messages, as a gateway's own journal would. */
final class Account {
    final int client;
    final Event.Habit habit;
    /** For each number that was offered, what its bytes were made from. */
    private final Long2LongHashMap salts = new Long2LongHashMap(0);

    private final int fixedBytes;
    /** When the latest message to be acknowledged was offered. */
    volatile long servedNs = Long.MIN_VALUE;

    /** @param fixedBytes the size of every message, or 0 for a mix */
    Account(int client, Event.Habit habit, int fixedBytes) {
        this.client = client;
        this.habit = habit;
        this.fixedBytes = fixedBytes;
    }

    /** The bytes last offered under that number, or fresh ones if there are none. */
    byte[] again(long seq, RandomGenerator random) {
        if (habit == Event.Habit.TWIN) {
            return payload((long) client << 32 | seq);
        }
        return salts.containsKey(seq) ? payload(salts.get(seq)) : fresh(seq, random);
    }

    /** Twins must agree, so theirs are never fresh. */
    byte[] fresh(long seq, RandomGenerator random) {
        salts.put(seq, random.nextLong() | 1);
        return again(seq, random);
    }

    /** Half of the messages have one of four topics. It follows from the bytes, so a retry repeats it. */
    static long topicOf(byte[] bytes) {
        return bytes[0] < 0 ? bytes[0] & 3 : Topic.NONE;
    }

    byte[] payload(long salt) {
        SplittableRandom random = new SplittableRandom(salt);
        int share = random.nextInt(1000);
        int length;
        if (fixedBytes > 0) {
            length = fixedBytes;
        } else if (share < 2) {
            length = random.nextBoolean() ? Geometry.MAX_NEW_BYTES : random.nextInt(1, Geometry.MAX_NEW_BYTES);
        } else {
            length = share < 60 ? random.nextInt(1200, 3000) : share < 400 ? random.nextInt(1, 200) : 120;
        }
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
