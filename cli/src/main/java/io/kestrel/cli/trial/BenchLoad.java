package io.kestrel.cli.trial;

import static io.kestrel.cli.trial.BenchCommand.require;

import io.kestrel.bench.Plan;
import io.kestrel.bench.PoissonTraffic;
import io.kestrel.bench.Schedule;
import io.kestrel.bench.Topics;
import io.kestrel.bench.Traffic;
import io.kestrel.cli.process.SizeConverter;
import io.kestrel.client.Via;
import io.kestrel.log.Geometry;
import io.kestrel.server.runtime.GatewayPath;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Option;

/** The mixin for what the gateways of {@code bench} publish, and how. */
final class BenchLoad {
    private static final double RECYCLES_SOON_BYTES_PER_SECOND = 240e6;
    private static final double DEFAULT_SECONDS = 30;
    private static final double MAX_SECONDS = 6 * 3600;
    private static final int MAX_TOPICS = 1_000_000;
    private static final double TOPICS_PER_SHIFT = 500;

    enum Shape {
        RANDOM,
        REPORTS
    }

    @Option(
            names = "--rate",
            paramLabel = "N",
            description = "Messages a second, as Poisson arrivals. Default: sized to the machine.")
    Double rate;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "The measured time. Default: 30, or the whole schedule.")
    Double seconds;

    @Option(
            names = "--warmup",
            paramLabel = "TIME",
            description = "Checked but unmeasured traffic beforehand. Default: 5s; from 240 MB/s, 10s, by when the"
                    + " bench's own cluster is recycling its segments.")
    Duration warmup;

    @Option(
            names = "--bytes",
            paramLabel = "SIZE",
            defaultValue = "120",
            converter = SizeConverter.class,
            description = "Of each message; under 8, deliveries are not timed. Default: ${DEFAULT-VALUE}.")
    long bytes;

    @Option(
            names = "--payloads",
            paramLabel = "random|reports",
            defaultValue = "random",
            description = "Incompressible bytes (the default), or execution reports of 120 bytes.")
    Shape payloads;

    @Option(names = "--topics", paramLabel = "T", description = "Each message has one of T topics, by Zipf's law.")
    int topics;

    @Option(
            names = "--topic-shift",
            paramLabel = "Q",
            description =
                    "The topic of rank r has a share of 1 / (r + Q). Default: T / 500, which gives the busiest of 5,000 topics 1.5%%.")
    Double topicShift;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            defaultValue = "400",
            description = "Traffic is Zipf over them. Default: ${DEFAULT-VALUE}.")
    int gateways;

    @Option(
            names = "--sockets",
            paramLabel = "N",
            description = "Connections that the gateways share. Default: one each.")
    int sockets = Integer.MAX_VALUE;

    @Option(
            names = "--schedule",
            paramLabel = "FILE",
            description = "Traffic from CSV: at_us,gateway,count,bytes,over_us. --rate is then the warm-up's.")
    Path schedule;

    @Option(
            names = "--publish-via",
            paramLabel = "udp|shm|relay",
            defaultValue = "udp",
            description =
                    "How gateways reach the leader; with relay, they are spread over the relays. Default: ${DEFAULT-VALUE}.")
    GatewayPath publishVia;

    @Option(
            names = "--first-client",
            paramLabel = "ID",
            defaultValue = "1000000",
            description = "The first gateway's client ID. Default: ${DEFAULT-VALUE}.")
    int firstClient;

    /**
     * Measures how well a greedy gateway is kept from the others. Off, because it overloads the cluster on purpose.
     * Turn it on after a change to flow control. See journal/credit-and-fair-queueing.md.
     */
    @Option(
            names = "--runaway",
            description = "One more gateway sends as fast as it can; the latencies are the others'.")
    boolean runaway;

    Plan.Load plan() {
        Traffic traffic = traffic();
        require(
                firstClient >= 0 && firstClient + traffic.gateways() > 0,
                "--first-client leaves no room for the gateways; choose another.");
        return new Plan.Load(
                traffic,
                sockets,
                publishVia == GatewayPath.SHM ? Via.SHM : Via.UDP,
                firstClient,
                runaway,
                publishVia == GatewayPath.RELAY,
                content());
    }

    private Plan.Content content() {
        double shift = Objects.requireNonNullElse(topicShift, topics / TOPICS_PER_SHIFT);
        require(topics >= 0 && topics <= MAX_TOPICS, "Give --topics from 0 to " + MAX_TOPICS + ".");
        require(shift >= 0 && shift <= MAX_TOPICS, "Give --topic-shift from 0 to " + MAX_TOPICS + ".");
        return new Plan.Content(new Topics(topics, shift), payloads == Shape.REPORTS);
    }

    private Traffic traffic() {
        require(rate == null || (rate > 0 && rate <= 1e9), "Give --rate as messages a second, such as 100000.");
        require(
                seconds == null || (seconds >= 0.001 && seconds <= MAX_SECONDS),
                "Give --seconds above 0, up to six hours.");
        if (schedule != null) {
            long limitNs = (long) (Objects.requireNonNullElse(seconds, MAX_SECONDS) * 1e9);
            return new Schedule(schedule, limitNs, warmupNs(0), Objects.requireNonNullElse(rate, 0.0));
        }
        require(gateways >= 1, "Give --gateways 1 or more.");
        require(bytes >= 1 && bytes <= Geometry.MAX_NEW_BYTES, "Give --bytes from 1 to 65526.");
        long durationNs = (long) (Objects.requireNonNullElse(seconds, DEFAULT_SECONDS) * 1e9);
        double perSecond = rate == null ? (double) Traffic.comfortableRate() : rate;
        return new PoissonTraffic(perSecond, gateways, (int) bytes, warmupNs(perSecond * bytes), durationNs);
    }

    private long warmupNs(double bytesPerSecond) {
        Duration usual = Duration.ofSeconds(bytesPerSecond >= RECYCLES_SOON_BYTES_PER_SECOND ? 10 : 5);
        return Objects.requireNonNullElse(warmup, usual).toNanos();
    }
}
