package io.kestrel.server.sequencer;

import io.kestrel.consensus.ShutOutTwins;
import io.kestrel.log.Appender;
import io.kestrel.transport.Answer;
import io.kestrel.transport.Open;
import java.util.BitSet;

/**
 * A leader's half of the rule that a twin's message is taken only if all that the twin sent before it agrees with the stream.
 *
 * <p>A twin that conflicts is shut out by a record in the log. A message that is turned down without a comparison is the
 * client's to hold the later ones back for, but some of those are already on their way. So the first that would be taken makes
 * its session begin again, and by then the client has read the earlier answer.
 */
final class TwinGuard {
    private final ShutOutTwins shutOut;
    private final Appender appender;
    private final BitSet sessionsWithUncompared = new BitSet();

    TwinGuard(ShutOutTwins shutOut, Appender appender) {
        this.shutOut = shutOut;
        this.appender = appender;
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
        shutOut.append(appender, new ShutOutTwins.ShutOut(client, Open.generation(token), seq), survivor);
    }

    /** Takes the answer to a twin's message that was not marked as a repeat. */
    void onAnswer(int session, Answer answer) {
        if (answer == Answer.GAP || answer == Answer.FULL || answer == Answer.MISSING || answer == Answer.LOOKING_UP) {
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
}
