package io.kestrel.cli.messages;

import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.ProgressLine;
import io.kestrel.cli.process.Stdout;
import io.kestrel.client.Event;
import io.kestrel.client.Message;
import io.kestrel.client.Subscriber;
import io.kestrel.log.From;
import io.kestrel.log.Topic;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** Prints the messages that {@code sub} was asked for, and knows where they end. */
final class StreamPrinter implements Subscriber.Handler {
    private final Stdout out;
    private final boolean json;

    private final boolean hasBookmarks;
    private final long endTimeNs;
    private Subscriber subscriber;
    private long endPosition;
    private long firstPosition = -1;
    private long firstTimeNs;
    private long position;
    private long timeNs;
    private boolean wasTimeUncertain;

    /** {@code to} may be null. */
    StreamPrinter(Stdout out, boolean json, boolean hasBookmarks, From to) {
        this.hasBookmarks = hasBookmarks;
        this.out = out;
        this.json = json;

        this.endTimeNs = to != null && to.kind() == From.Kind.TIME ? to.value() : Long.MAX_VALUE;
        this.endPosition = to != null && to.kind() == From.Kind.POSITION ? to.value() : Long.MAX_VALUE;
    }

    /** Polls the subscriber, and prints what it delivers. */
    int poll(Subscriber polled) {
        subscriber = polled;
        int work = polled.poll(this);
        if (polled.isLocated()) {
            position = polled.position();
            firstPosition = firstPosition < 0 ? position : firstPosition;
        }
        return work;
    }

    void stopBefore(long position) {
        endPosition = Math.min(endPosition, position);
    }

    boolean isDone(Subscriber subscriber) {
        return subscriber.isLocated() && subscriber.position() >= endPosition;
    }

    /** Of all that was read, printed or not, so that a search for one client is seen to move. */
    void show(ProgressLine progress) {
        if (firstPosition >= 0) {
            double share = endTimeNs != Long.MAX_VALUE
                    ? (double) (timeNs - firstTimeNs) / (endTimeNs - firstTimeNs)
                    : endPosition != Long.MAX_VALUE
                            ? (double) (position - firstPosition) / (endPosition - firstPosition)
                            : -1;
            progress.draw(
                    share,
                    position - firstPosition,
                    timeNs == 0
                            ? ""
                            : Instant.ofEpochSecond(TimeUnit.NANOSECONDS.toSeconds(timeNs))
                                    .toString());
        }
    }

    @Override
    public void onMessage(Message message) {
        timeNs = message.timeNs();
        firstTimeNs = firstTimeNs == 0 ? timeNs : firstTimeNs;
        if (message.timeNs() >= endTimeNs) {
            stopBefore(message.position());
        }
        if (message.position() < endPosition) {
            if (json) {
                printJson(message);
            } else {
                printText(message);
            }
            out.endLine();
        }
    }

    @Override
    public void onEvent(Event event) {
        if (event.timeNs() >= endTimeNs) {
            stopBefore(event.position());
        }
        if (event.position() >= endPosition) {
            return;
        }
        String kind = event.kind().name().toLowerCase(Locale.ROOT);
        boolean hasClient = event.client() != Event.NO_CLIENT;
        if (json) {
            printEvent(
                    kind,
                    event.position(),
                    (hasClient ? ",\"client\":" + event.client() : "") + ",\"time\":" + event.timeNs()
                            + bookmarkField());
        } else {
            printPlace(event.position());
            out.ascii(Instant.ofEpochSecond(0, event.timeNs()) + (hasClient ? " client " + event.client() : "")
                            + " event " + kind)
                    .endLine();
        }
    }

    @Override
    public void onFellBehind(long position) {
        long lagBytes = subscriber.lagBytes();
        long lagMs = TimeUnit.NANOSECONDS.toMillis(subscriber.lagNs());
        String lag = json
                ? ",\"behind_bytes\":" + lagBytes + ",\"behind_ms\":" + lagMs
                : ", by at least " + lagBytes + " bytes and " + lagMs + " ms";
        printEvent("fell-behind", position, lag);
    }

    @Override
    public void onCaughtUp(long position) {
        printEvent("caught-up", position, "");
    }

    private void printJson(Message message) {
        out.ascii("{\"position\":").number(message.position());
        out.ascii(",\"client\":").number(message.client());
        out.ascii(",\"seq\":").number(message.seq());
        if (message.topic() != Topic.NONE) {
            out.ascii(",\"topic\":").number(message.topic());
        }
        out.ascii(",\"time\":").number(message.timeNs());
        if (message.isTimeUncertain()) {
            out.ascii(",\"time_uncertain\":true");
        }
        out.ascii(bookmarkField());
        out.ascii(",\"payload\":\"").bytes(Base64.getEncoder().encode(message.bytes()));
        out.ascii("\"}");
    }

    private void printText(Message message) {
        if (message.isTimeUncertain() != wasTimeUncertain) {
            wasTimeUncertain = !wasTimeUncertain;
            out.flush();
            Errors.say("From position " + message.position()
                    + (wasTimeUncertain
                            ? ", timestamps are uncertain, as the nodes' clocks disagreed."
                            : ", timestamps are certain again."));
        }
        printPlace(message.position());
        out.ascii(Instant.ofEpochSecond(0, message.timeNs()).toString());
        out.ascii(" client ").number(message.client());
        out.ascii(" seq ").number(message.seq()).character(' ');
        if (message.topic() != Topic.NONE) {
            out.ascii("topic ").number(message.topic()).character(' ');
        }
        out.bytes(PayloadText.of(message.bytes()).getBytes(StandardCharsets.UTF_8));
    }

    private void printPlace(long start) {
        if (hasBookmarks) {
            out.ascii(subscriber.bookmark().orElseThrow().toString()).character(' ');
        } else {
            out.number(start).character(' ');
        }
    }

    private String bookmarkField() {
        return hasBookmarks ? ",\"bookmark\":\"" + subscriber.bookmark().orElseThrow() + "\"" : "";
    }

    private void printEvent(String event, long position, String details) {
        if (json) {
            out.ascii("{\"event\":\"" + event + "\",\"position\":" + position + details + "}")
                    .endLine();
        } else {
            Errors.say(event.replace('-', ' ') + " at position " + position + details);
        }
    }
}
