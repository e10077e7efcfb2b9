/*
 * One thread publishes at a steady rate and reads its own messages back, through the C client. Probe.java does the same
 * through the Java client. Each checks every answer and delivery, and times them from when the message was due.
 *   probe SOCKET KEY CLIENT RATE SECONDS BYTES
 * At rate 0 it sends as fast as it is let. The first third of the time is not measured.
 */
#include <inttypes.h>
#include <kestrel.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { BUCKET_NS = 250, BUCKETS = 400000, BURST = 256 };

static int64_t acks[BUCKETS];
static int64_t deliveries[BUCKETS];

static int64_t now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000 + now.tv_nsec;
}

static void require(bool holds, const char *what) {
    if (!holds) {
        fprintf(stderr, "%s; %s\n", what, kestrel_error());
        exit(1);
    }
}

static void record(int64_t *histogram, int64_t ns) {
    histogram[ns / BUCKET_NS < BUCKETS ? ns / BUCKET_NS : BUCKETS - 1]++;
}

static double percentile_us(const int64_t *histogram, double share) {
    int64_t total = 0;
    for (int i = 0; i < BUCKETS; i++) {
        total += histogram[i];
    }
    int i = 0;
    for (int64_t seen = histogram[0]; seen < share * total; seen += histogram[++i]) {
    }
    return i * BUCKET_NS / 1e3;
}

int main(int argc, char **argv) {
    static int64_t payload[8192];
    require(argc == 7, "usage: probe SOCKET KEY CLIENT RATE SECONDS BYTES");
    kestrel_options options = {argv[1], argv[2], 30000};
    int client = atoi(argv[3]);
    double gap_ns = atof(argv[4]) > 0 ? 1e9 / atof(argv[4]) : 0;
    int64_t length_ns = (int64_t)(atof(argv[5]) * 1e9);
    size_t bytes = (size_t)atoi(argv[6]);
    kestrel_subscriber *subscriber =
        kestrel_subscriber_open(&options, &(kestrel_read_options){.from = KESTREL_FROM_LIVE});
    kestrel_gateway *gateway = kestrel_gateway_open(&options, client);
    require(subscriber != NULL && gateway != NULL && kestrel_last_sequenced(gateway) == 0,
            "cannot open a new client ID");

    int64_t start_ns = now_ns();
    int64_t sent = 0, answered = 0, delivered = 0, measured = 0;
    for (int64_t at_ns; (at_ns = now_ns() - start_ns) < length_ns || answered < sent || delivered < sent;) {
        for (int i = 0; i < BURST && at_ns < length_ns && sent * gap_ns <= at_ns; i++, sent++) {
            payload[0] = payload[bytes / 8 - 1] = sent + 1;
            if (kestrel_offer(gateway, sent + 1, KESTREL_NO_TOPIC, payload, bytes) != KESTREL_ACCEPTED) {
                break;
            }
        }
        bool measures = at_ns > length_ns / 3 && at_ns < length_ns;
        kestrel_outcome outcome;
        kestrel_entry entry;
        kestrel_polled polled;
        while ((polled = kestrel_gateway_poll(gateway, &outcome)) == KESTREL_SEQUENCED) {
            require(outcome.seq == answered + 1 && !outcome.duplicate, "a wrong answer");
            if (measures && answered % 7 == 0) {
                record(acks, now_ns() - start_ns - (int64_t)(answered * gap_ns));
            }
            answered++;
        }
        require(polled == KESTREL_IDLE || polled == KESTREL_INTERRUPTED || polled == KESTREL_RESUMED,
                "a message has failed");
        while ((polled = kestrel_subscriber_poll(subscriber, &entry)) == KESTREL_MESSAGE) {
            const int64_t *words = entry.bytes;
            require(entry.client == client && entry.seq == delivered + 1 && entry.length == bytes &&
                        words[0] == entry.seq && words[bytes / 8 - 1] == entry.seq,
                    "a wrong delivery");
            if (measures && delivered % 7 == 0) {
                record(deliveries, now_ns() - start_ns - (int64_t)(delivered * gap_ns));
            }
            measured += measures;
            delivered++;
        }
        require(polled != KESTREL_ENDED, "the subscriber has ended");
    }
    printf("C    rate %-8s bytes %-5zu %9.0f/s  ack_us p50 %8.2f p99 %9.2f  delivery_us p50 %8.2f p99 %9.2f\n", argv[4],
           bytes, measured * 1.5e9 / length_ns, percentile_us(acks, 0.5), percentile_us(acks, 0.99),
           percentile_us(deliveries, 0.5), percentile_us(deliveries, 0.99));
    kestrel_gateway_close(gateway);
    kestrel_subscriber_close(subscriber);
    return 0;
}
