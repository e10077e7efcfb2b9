package io.kestrel.server;

import io.kestrel.consensus.ShutOutTwins;
import io.kestrel.log.Appender;
import io.kestrel.log.Counter;
import io.kestrel.log.Counters;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Open;
import io.kestrel.transport.TokenBucket;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's half of the rule that a twin's message is taken only if all that the twin sent before it agrees with the stream.
 *
 * <p>A twin that conflicts is shut out by a record in the log. A message that is turned down without a comparison is the
 * client's to hold the later ones back for, but some of those are already on their way. So the first that would be taken makes
 * its session begin again, and by then the client has read the earlier answer.
 */
final class TwinGuard {
    private static final Logger LOG = LoggerFactory.getLogger(TwinGuard.class);

    /** Any publisher can cause shut-outs. All are counted, but only so many are logged. */
    private static final long LINES_PER_SECOND = 10;

    private static final long BURST_LINES = 1000;

    private record ShutOut(long position, int client, int generation, long seq) {}

    private final ShutOutTwins shutOut;
    private final Appender appender;
    private final Counters counters;
    private final TokenBucket lines;
    private final Queue<ShutOut> uncommitted = new ArrayDeque<>();
    private final BitSet sessionsWithUncompared = new BitSet();

    TwinGuard(ShutOutTwins shutOut, Appender appender, Counters counters, long nowNs) {
        this.shutOut = shutOut;
        this.appender = appender;
        this.counters = counters;
        this.lines = new TokenBucket(LINES_PER_SECOND, BURST_LINES, nowNs);
    }

    /** The answer to every message of that twin, or null if it may publish. */
    Answer whyKeptOut(int client, long token) {
        if (!shutOut.keepsOut(client, Open.generation(token))) {
            return null;
        }
        return shutOut.contains(client, Open.generation(token)) ? Answer.SHUT_OUT : Answer.OPEN_AGAIN;
    }

    /** @param survivor as for {@link ShutOutTwins#append} */
    void shutOut(int client, long token, long seq, int survivor) {
        int generation = Open.generation(token);
        uncommitted.add(new ShutOut(shutOut.append(appender, client, generation, survivor), client, generation, seq));
    }

    /** Takes the answer to a twin's message that was not marked as a repeat. */
    void onAnswer(int session, Answer answer) {
        if (answer == Answer.GAP || answer == Answer.FULL || answer == Answer.MISSING) {
            sessionsWithUncompared.set(session);
        }
    }

    /** Called before a twin's message is taken. If it returns true, the message must be answered {@link Answer#AGAIN} instead. */
    boolean takeOrderToBeginAgain(int session) {
        if (!sessionsWithUncompared.get(session)) {
            return false;
        }
        sessionsWithUncompared.clear(session);
        return true;
    }

    void reportCommitted(long commit, long nowNs) {
        while (!uncommitted.isEmpty() && uncommitted.element().position < commit) {
            ShutOut twin = uncommitted.remove();
            counters.increment(Counter.TWINS_SHUT_OUT);
            if (lines.available(nowNs) > 0) {
                lines.spend(1);
                LOG.warn(
                        "Twin {} of client {} is shut out, as its message {} differs from the copy in the stream. Either"
                                + " may be the wrong one; see 'A twin is shut out' in the runbook",
                        twin.generation,
                        twin.client,
                        twin.seq);
            }
        }
    }
}
