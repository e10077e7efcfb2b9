package io.kestrel.chaos.check;

import io.kestrel.chaos.history.Event;
import io.kestrel.chaos.history.Event.Delivered;
import io.kestrel.client.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Holds what publishers were told against the stream, and the stream against what they sent. */
final class Publishing {
    /** What a busy host may add to the timeout before an answer counts as late. */
    private static final long SLACK_NS = TimeUnit.SECONDS.toNanos(3);

    private final Verdict verdict;
    private final Canon canon;
    private final Map<String, Map<Integer, Tenure>> byFile = new HashMap<>();
    private final Map<Integer, List<Tenure>> byClient = new TreeMap<>();
    private final Map<Name, List<Attempt>> byName = new HashMap<>();

    private final Map<Name, Event.OutputDue> outputs = new HashMap<>();
    private final Map<Integer, Reign> reigns = new HashMap<>();

    /** A time all through which one epoch's leader was confirmed. */
    private record Reign(long fromNs, long toNs) {}

    Publishing(Verdict verdict, Canon canon) {
        this.verdict = verdict;
        this.canon = canon;
    }

    void add(String file, Event event) {
        Map<Integer, Tenure> tenures = byFile.computeIfAbsent(file, _ -> new HashMap<>());
        switch (event) {
            case Event.Opening opening -> {
                Tenure tenure = new Tenure(file, opening);
                tenures.put(opening.publisher(), tenure);
                byClient.computeIfAbsent(opening.client(), _ -> new ArrayList<>())
                        .add(tenure);
                verdict.count("publishers", 1);
            }
            case Event.Opened opened -> {
                tenures.get(opened.publisher()).openedNs = opened.atNs();
                tenures.get(opened.publisher()).lastSeqAtOpening = opened.lastSeq();
            }
            case Event.Offered offer -> {
                Attempt attempt = new Attempt(tenures.get(offer.publisher()), offer);
                attempt.tenure.attempts.add(attempt);
                attempt.tenure.unanswered.add(attempt);
                byName.computeIfAbsent(attempt.name(), _ -> new ArrayList<>(1)).add(attempt);
                verdict.count("offers", 1);
            }
            case Event.OutputDue due -> outputs.put(new Name(due.client(), due.seq()), due);
            case Event.Acked ack -> answer(tenures.get(ack.publisher()), ack.seq(), ack);
            case Event.Failed failed -> answer(tenures.get(failed.publisher()), failed.seq(), failed);
            case Event.Welcomed welcome ->
                tenures.get(welcome.publisher()).welcomedNs.add(welcome.atNs());
            case Event.Closed closed -> {
                Tenure tenure = tenures.get(closed.publisher());
                tenure.closedNs = closed.atNs();
                verdict.require(tenure.unanswered.isEmpty(), 5, "every offer is answered", tenure.unanswered.peek());
                verdict.count("offers pushed back", closed.pushedBack());
            }
            default -> throw new IllegalArgumentException(event.toString());
        }
    }

    void add(Event.Confirmed leader) {
        reigns.merge(
                leader.epoch(),
                new Reign(leader.answeredNs(), leader.atNs()),
                (one, other) -> new Reign(Math.min(one.fromNs, other.fromNs), Math.max(one.toNs, other.toNs)));
    }

    Stream<Tenure> tenures() {
        return byClient.values().stream().flatMap(List::stream);
    }

    /** When these bytes were first offered under that name; {@link Long#MIN_VALUE} if they are not in the record. */
    long firstOfferedNs(Delivered message) {
        return offersOf(message)
                .mapToLong(attempt -> attempt.offer.atNs())
                .min()
                .orElse(Long.MIN_VALUE);
    }

    void check(Event.Began run, Expiring expiring) {
        for (Delivered message : canon.messages()) {
            Event.OutputDue due = outputs.get(new Name(message.client(), message.seq()));
            if (due != null) {
                verdict.require(
                        due.digest() == message.digest(),
                        3,
                        "a service's output is the one that was due",
                        due,
                        message);
            } else if (!run.shared() || byClient.containsKey(message.client())) {
                verdict.require(
                        offersOf(message).anyMatch(attempt -> attempt.offer.atNs() < message.atNs()),
                        2,
                        "only what was sent is delivered",
                        message);
            }
        }
        tenures().forEach(this::checkOpening);
        tenures().flatMap(tenure -> tenure.attempts.stream()).forEach(attempt -> checkOutcome(attempt, run, expiring));
    }

    private void answer(Tenure tenure, long seq, Event outcome) {
        Attempt attempt = tenure.unanswered.poll();
        boolean inTurn = attempt != null && attempt.offer.seq() == seq;
        verdict.require(inTurn, 5, "an offer has one answer, in its turn", tenure, attempt, outcome);
        if (inTurn) {
            attempt.outcome = outcome;
        }
    }

    private Stream<Attempt> offersOf(Delivered message) {
        return byName.getOrDefault(new Name(message.client(), message.seq()), List.of()).stream()
                .filter(attempt -> attempt.offer.digest() == message.digest());
    }

    /** The number that a publisher learns is exact: it is in the stream, and no predecessor gets another in. */
    private void checkOpening(Tenure tenure) {
        if (tenure.openedNs == Tenure.NEVER) {
            return;
        }
        int client = tenure.opening.client();
        long lastSeq = tenure.lastSeqAtOpening;
        verdict.require(
                lastSeq == 0 || canon.find(new Name(client, lastSeq)) != null,
                1,
                "a publisher's last number is in the stream",
                tenure,
                lastSeq);
        Delivered next = canon.find(new Name(client, lastSeq + 1));
        if (next != null) {
            verdict.require(next.atNs() > tenure.opening.atNs(), 3, "a publisher learns its last number", tenure, next);
        }
        for (long seq = lastSeq + 1; next != null; next = canon.find(new Name(client, ++seq))) {
            List<Attempt> offers = offersOf(next).toList();
            verdict.require(
                    offers.isEmpty() || !offers.stream().allMatch(attempt -> tenure.follows(attempt.tenure)),
                    3,
                    "a fenced publisher gets nothing more in",
                    tenure,
                    offers);
            if (offers.stream().allMatch(attempt -> attempt.tenure.follows(tenure))) {
                break; // from here on, its successor's check covers its predecessors too
            }
        }
    }

    private void checkOutcome(Attempt attempt, Event.Began run, Expiring expiring) {
        if (attempt.outcome == null) {
            verdict.count("offers of killed publishers left open", 1);
            return;
        }
        long waitedNs = attempt.outcome.atNs() - attempt.offer.atNs();
        verdict.require(waitedNs <= run.timeoutNs() + SLACK_NS, 5, "the answer is prompt", attempt);
        verdict.count("longest wait for an answer, ms", TimeUnit.NANOSECONDS.toMillis(waitedNs));
        Delivered message = canon.find(attempt.name());
        boolean isIn = message != null && message.digest() == attempt.offer.digest();
        if (attempt.outcome instanceof Event.Failed failed) {
            verdict.count("answers: " + failed.failure() + (isIn ? ", and in the stream" : ""), 1);
            checkFailure(attempt, failed, message, isIn);
            verdict.require(failed.failure() != Failure.MISSING, 3, "what has not expired is found", attempt);
            if (failed.failure() == Failure.EXPIRED) {
                verdict.require(run.expires() && message != null, 3, "only what was sequenced expires", attempt);
                if (message != null) {
                    expiring.requireDue(message, failed.atNs(), attempt);
                }
            }
        } else if (attempt.outcome instanceof Event.Acked ack) {
            verdict.count(ack.duplicate() ? "answers: sequenced before" : "answers: sequenced", 1);
            verdict.require(
                    isIn && message.position() == ack.position(),
                    1,
                    "an acknowledged message is at its position",
                    attempt,
                    message);
            boolean truthful = ack.duplicate()
                    ? hasEarlierCopy(attempt)
                    : others(attempt).noneMatch(other -> other.ackedNs() < attempt.offer.atNs());
            verdict.require(truthful, 3, "a duplicate is called one", attempt, byName.get(attempt.name()));
        }
    }

    /** One of a message's offers put it in. Twins can all be told otherwise only if that one was sent twice. */
    private boolean hasEarlierCopy(Attempt attempt) {
        Stream<Attempt> earlier =
                byName.get(attempt.name()).stream().filter(other -> other.offer.atNs() < attempt.ackedNs());
        if (attempt.tenure.opening.habit() != Event.Habit.TWIN) {
            return earlier.anyMatch(other -> other != attempt);
        }
        return earlier.filter(other -> !(other.outcome instanceof Event.Failed failed && wasNotTaken(failed.failure())))
                .anyMatch(other ->
                        !(other.outcome instanceof Event.Acked ack && ack.duplicate()) || mayHaveBeenResent(other));
    }

    private static boolean wasNotTaken(Failure failure) {
        return failure.isRefusal() || failure == Failure.EXPIRED || failure == Failure.MISSING;
    }

    /** To another leader, or in another session. */
    private boolean mayHaveBeenResent(Attempt attempt) {
        long fromNs = attempt.offer.atNs();
        long toNs = attempt.ackedNs();
        return !attempt.tenure.welcomedNs.subSet(fromNs, true, toNs, true).isEmpty()
                || reigns.values().stream().noneMatch(reign -> reign.fromNs < fromNs && toNs < reign.toNs);
    }

    private void checkFailure(Attempt attempt, Event.Failed failed, Delivered message, boolean isIn) {
        if (failed.failure() == Failure.CONFLICT) {
            verdict.require(message != null && !isIn, 3, "a conflict is with other bytes", attempt, message);
        } else if (failed.failure() == Failure.FENCED) {
            Tenure tenure = attempt.tenure;
            boolean rivalled = byClient.get(tenure.opening.client()).stream()
                    .anyMatch(
                            rival -> rival != tenure && rival.opening.atNs() < failed.atNs() && !tenure.follows(rival));
            verdict.require(rivalled, 3, "only a newer publisher fences", attempt);
        } else if (failed.failure().isRefusal() && isIn) {
            verdict.require(
                    offersOf(message).anyMatch(again -> again.offer.atNs() > attempt.offer.atNs()),
                    5,
                    "a refused message is absent",
                    attempt,
                    message);
        }
    }

    private Stream<Attempt> others(Attempt attempt) {
        return byName.get(attempt.name()).stream().filter(other -> other != attempt);
    }
}
