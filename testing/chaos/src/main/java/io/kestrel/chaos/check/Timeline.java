package io.kestrel.chaos.check;

import io.kestrel.chaos.history.Event;
import io.kestrel.chaos.history.Event.Delivered;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The promises about time: what was sequenced stays ahead of what came later, and service follows the majority. */
final class Timeline {
    private final Verdict verdict;
    private final Canon canon;
    private final Publishing publishing;
    private final List<Event.Confirmed> leaders = new ArrayList<>();
    private final List<Event.Demand> demands = new ArrayList<>();
    private final List<Event.Outage> outages = new ArrayList<>();

    Timeline(Verdict verdict, Canon canon, Publishing publishing) {
        this.verdict = verdict;
        this.canon = canon;
        this.publishing = publishing;
    }

    void add(Event event) {
        switch (event) {
            case Event.Confirmed leader -> leaders.add(leader);
            case Event.Demand demand -> demands.add(demand);
            case Event.Outage outage -> outages.add(outage);
            default -> throw new IllegalArgumentException(event.toString());
        }
    }

    void check() {
        List<Delivered> messages = canon.messages();
        long[] offeredNs =
                messages.stream().mapToLong(publishing::firstOfferedNs).toArray();
        long[] knownNs = knownNs(messages);
        for (int i = 0; i < messages.size(); i++) {
            verdict.require(offeredNs[i] < knownNs[i], 1, "nothing is put before what was sequenced", messages.get(i));
            for (Event.Outage outage : outages) {
                if (offeredNs[i] > outage.atNs() && knownNs[i] < outage.untilNs()) {
                    verdict.require(false, 5, "nothing is sequenced without a majority", outage, messages.get(i));
                }
            }
        }
        checkLeaders(knownNs);
        demands.forEach(this::checkProgress);
        verdict.count("times that service was demanded", demands.size());
        verdict.count("times that service was forbidden", outages.size());
    }

    /** For each message, when anyone first knew that it, or one after it, was sequenced. */
    private long[] knownNs(List<Delivered> messages) {
        Map<Name, Long> ackedNs = new HashMap<>();
        publishing
                .tenures()
                .flatMap(tenure -> tenure.attempts.stream())
                .forEach(attempt -> ackedNs.merge(attempt.name(), attempt.ackedNs(), Math::min));
        long[] knownNs = new long[messages.size()];
        long earliestNs = Long.MAX_VALUE;
        for (int i = knownNs.length - 1; i >= 0; i--) {
            Delivered message = messages.get(i);
            long ackNs = ackedNs.getOrDefault(new Name(message.client(), message.seq()), Long.MAX_VALUE);
            earliestNs = Math.min(earliestNs, Math.min(ackNs, message.atNs()));
            knownNs[i] = earliestNs;
        }
        return knownNs;
    }

    private void checkLeaders(long[] knownNs) {
        Map<Integer, Event.Confirmed> byEpoch = new HashMap<>();
        for (Event.Confirmed leader : leaders) {
            Event.Confirmed first = byEpoch.computeIfAbsent(leader.epoch(), _ -> leader);
            verdict.require(first.node() == leader.node(), 1, "an epoch has one leader", first, leader);
            Delivered beyond = canon.first(message -> message.nextPosition() > leader.commit());
            if (beyond != null) {
                int index =
                        Collections.binarySearch(canon.messages(), beyond, Comparator.comparingLong(Delivered::number));
                verdict.require(
                        knownNs[index] > leader.atNs(),
                        1,
                        "a confirmed leader has all that was sequenced",
                        leader,
                        beyond);
            }
            for (Event.Outage outage : outages) {
                boolean within = leader.atNs() > outage.atNs() && leader.answeredNs() < outage.untilNs();
                verdict.require(!within, 6, "no leader is confirmed without a majority", outage, leader);
            }
        }
        verdict.count("epochs with a confirmed leader", byEpoch.size());
    }

    private void checkProgress(Event.Demand demand) {
        publishing
                .tenures()
                .filter(tenure -> tenure.opening.habit() == Event.Habit.STEADY)
                .forEach(tenure -> {
                    long servedNs = tenure.attempts.stream()
                            .filter(attempt -> attempt.offer.atNs() > demand.atNs())
                            .mapToLong(Attempt::ackedNs)
                            .filter(ackedNs -> ackedNs <= demand.byNs())
                            .findFirst()
                            .orElse(Tenure.NEVER);
                    verdict.require(servedNs != Tenure.NEVER, 5, "a majority serves every publisher", demand, tenure);
                    if (servedNs != Tenure.NEVER) {
                        verdict.count(
                                "longest wait for service, ms",
                                TimeUnit.NANOSECONDS.toMillis(servedNs - demand.atNs()));
                    }
                });
    }
}
