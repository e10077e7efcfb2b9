package io.kestrel.chaos.check;

import io.kestrel.chaos.history.Diary;
import io.kestrel.chaos.history.Event;
import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Reads a record, and says which promises it breaks. */
public final class Checker {
    private final Verdict verdict = new Verdict();
    private final Canon canon = new Canon(verdict);
    private final Publishing publishing = new Publishing(verdict, canon);
    private final Expiring expiring = new Expiring(verdict, canon, publishing);
    private final Timeline timeline = new Timeline(verdict, canon, publishing);
    private final List<Reading> readings = new ArrayList<>();
    private final Map<Long, Event.Stored> segments = new HashMap<>();
    private Event.Began run;
    private boolean ended;

    private Checker() {}

    public static Verdict check(Path folder) throws IOException {
        Checker checker = new Checker();
        for (Path file : Diary.filesIn(folder)) {
            String name = file.getFileName().toString();
            Diary.read(file, event -> checker.add(name, event));
        }
        if (checker.run == null) {
            throw new KestrelException(folder + " holds no record; name a folder that `kestrel chaos` wrote.");
        }
        return checker.conclude();
    }

    private void add(String file, Event event) {
        switch (event) {
            case Event.Began began -> {
                run = began;
                expiring.add(began);
            }
            case Event.Keeps keeps -> expiring.add(keeps);
            case Event.Ended _ -> ended = true;
            case Event.Opening _,
                    Event.Opened _,
                    Event.Offered _,
                    Event.OutputDue _,
                    Event.Acked _,
                    Event.Failed _,
                    Event.Welcomed _,
                    Event.Closed _ -> publishing.add(file, event);
            case Event.Subscribed start -> readings.add(new Reading(verdict, file, start));
            case Event.Delivered message -> {
                canon.add(message);
                readings.getLast().add(message);
            }
            case Event.Located _, Event.Lapped _, Event.Overdue _, Event.FellBehind _, Event.CaughtUp _, Event.Left _ ->
                readings.getLast().add(event);
            case Event.Confirmed leader -> {
                publishing.add(leader);
                timeline.add(leader);
            }
            case Event.Demand _, Event.Outage _ -> timeline.add(event);
            case Event.Breach breach -> verdict.require(false, breach.promise(), "seen during the run", breach);
            case Event.Stored stored -> {
                Event.Stored first = segments.computeIfAbsent(stored.segment(), _ -> stored);
                verdict.require(first.digest() == stored.digest(), 6, "the disks agree in the end", first, stored);
                verdict.count("segment files compared", 1);
            }
            case Event.Note _ -> {}
        }
    }

    private Verdict conclude() {
        canon.check(run.expires() && run.shared() ? TimeUnit.MILLISECONDS.toNanos(run.wallMs()) : Long.MIN_VALUE);
        verdict.require(ended && !canon.messages().isEmpty(), 5, "the run does some work, and ends", run);
        publishing.check(run, expiring);
        readings.forEach(reading -> reading.check(canon, publishing, run, expiring));
        timeline.check();
        return verdict;
    }
}
