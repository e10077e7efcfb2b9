#include "link.h"

#include <inttypes.h>
#include <stdlib.h>
#include <string.h>

/* So many outcomes fit in the small ring, with room to spare for the relay's other records. */
#define MAX_UNANSWERED 32768
#define TOPIC_BYTES 8
/* A smaller message takes as much of the credit as one of this size. */
#define MIN_COST_BYTES 32

/*
 * The large ring holds the offers from hello.first_offer to link.offered. Each stays until the relay has given it a
 * final outcome, since a later relay must be able to send it again. Those before `reported` have timed out: the caller
 * has been told that they are unknown, and is not told of them again.
 */
struct kestrel_gateway {
    struct link link;
    uint64_t reported;
    uint32_t unanswered;
    /* What those take of the credit, and the credit as a relay last showed it. */
    uint64_t cost_bytes;
    uint64_t credit_bytes;

    int64_t next_seq;
    /* After a refusal, nothing is accepted until all that followed has been answered. */
    bool is_draining;

    int64_t max_bytes;
    int64_t first_topic;
    int64_t last_topic;
};

static int64_t max(int64_t one, int64_t other) { return one > other ? one : other; }

static struct offer *offer_at(const kestrel_gateway *gateway, uint64_t position) {
    return (void *)(gateway->link.region->large_ring + position % LARGE_RING_BYTES);
}

static uint64_t offer_bytes(size_t length) { return padded(sizeof(struct offer) + length); }

static uint64_t cost_of(const struct offer *offer) {
    return (uint64_t)max(MIN_COST_BYTES, offer->length + (offer->topic == KESTREL_NO_TOPIC ? 0 : TOPIC_BYTES));
}

static void on_opened(kestrel_gateway *gateway, const struct gateway_opened *opened) {
    struct hello *hello = &gateway->link.hello;
    hello->history = opened->history;
    hello->generation = opened->generation;
    hello->resume_code = opened->resume_code;
    hello->last_sequenced = opened->last_sequenced;
    if (opened->record.length >= sizeof *opened) {
        hello->stream_id = opened->stream_id;
        hello->nonce = opened->nonce;
    }
    gateway->max_bytes = opened->max_bytes;
    gateway->first_topic = opened->first_topic;
    gateway->last_topic = opened->last_topic;
    kestrel_link_consume(&gateway->link, &opened->record);
}

static kestrel_gateway *open_as(enum role role, const kestrel_options *options, int32_t client) {
    kestrel_gateway *gateway = calloc(1, sizeof *gateway);
    if (gateway == NULL) {
        kestrel_fail(KESTREL_CAUSE_OTHER, "This process is out of memory.");
        return NULL;
    }
    gateway->link.hello = (struct hello){.role = role, .client = client};
    if (!kestrel_link_open(&gateway->link, options, NULL, NULL)) {
        kestrel_gateway_close(gateway);
        return NULL;
    }
    on_opened(gateway, (const void *)kestrel_link_peek(&gateway->link));
    gateway->next_seq = gateway->link.hello.last_sequenced + 1;
    return gateway;
}

kestrel_gateway *kestrel_gateway_open(const kestrel_options *options, int32_t client) {
    return open_as(ROLE_GATEWAY, options, client);
}

kestrel_gateway *kestrel_twin_open(const kestrel_options *options, int32_t client) {
    return open_as(ROLE_TWIN, options, client);
}

int64_t kestrel_last_sequenced(const kestrel_gateway *gateway) { return gateway->link.hello.last_sequenced; }

int64_t kestrel_next_seq(const kestrel_gateway *gateway) { return gateway->next_seq; }

static bool is_valid(const kestrel_gateway *gateway, int64_t seq, int64_t topic, const void *bytes, size_t length) {
    int64_t max_bytes = gateway->max_bytes - (topic == KESTREL_NO_TOPIC ? 0 : TOPIC_BYTES);
    if (seq < 1 || seq == INT64_MAX) {
        return kestrel_fail(KESTREL_CAUSE_INVALID, "Sequence numbers count from 1, and %" PRId64 " is none.", seq);
    }
    if (bytes == NULL || length < 1 || length > (size_t)max_bytes) {
        return kestrel_fail(KESTREL_CAUSE_INVALID, "A message has 1 to %" PRId64 " bytes, not %zu.", max_bytes,
                            bytes == NULL ? 0 : length);
    }
    if (topic != KESTREL_NO_TOPIC && (topic < gateway->first_topic || topic > gateway->last_topic)) {
        return kestrel_fail(
            KESTREL_CAUSE_INVALID,
            "This key may not write topic %" PRId64 "; make one that may with `kestrel key add --write`.", topic);
    }
    return true;
}

static bool has_credit(kestrel_gateway *gateway) {
    if (gateway->link.is_open) {
        gateway->credit_bytes = atomic_load_explicit(&gateway->link.region->credit_bytes, memory_order_relaxed);
    }
    return gateway->credit_bytes == 0 || gateway->cost_bytes < gateway->credit_bytes;
}

kestrel_offered kestrel_offer(kestrel_gateway *gateway, int64_t seq, int64_t topic, const void *bytes, size_t length) {
    struct link *link = &gateway->link;
    if (!is_valid(gateway, seq, topic, bytes, length)) {
        return KESTREL_INVALID;
    }
    if (link->ended_by != KESTREL_CAUSE_NONE) {
        return KESTREL_GATEWAY_ENDED;
    }
    if (gateway->is_draining || gateway->unanswered == MAX_UNANSWERED || !has_credit(gateway) ||
        link->offered + offer_bytes(length) - link->hello.first_offer > LARGE_RING_BYTES) {
        return KESTREL_BACK_PRESSURED;
    }
    if (seq > gateway->next_seq && link->hello.role != ROLE_TWIN) {
        return KESTREL_SKIPS_AHEAD;
    }
    struct offer *offer = offer_at(gateway, link->offered);
    *offer = (struct offer){.length = (uint32_t)length,
                            .is_new = seq >= gateway->next_seq,
                            .seq = seq,
                            .topic = topic,
                            .deadline_ns = kestrel_link_begin_poll(link) + link->timeout_ns};
    memcpy(offer + 1, bytes, length);
    link->offered += offer_bytes(length);
    gateway->unanswered++;
    gateway->cost_bytes += cost_of(offer);
    gateway->next_seq = max(gateway->next_seq, seq + 1);
    kestrel_link_publish(link);
    return KESTREL_ACCEPTED;
}

/*
 * A message that the caller was told is unknown keeps its number, so a refusal that has crossed its timeout is ignored,
 * and so are those behind it. The relay sees that in first_offer, and sends them again.
 */
static bool comes_too_late(const kestrel_gateway *gateway, const struct outcome *answer) {
    uint64_t first = gateway->link.hello.first_offer;
    return answer->record.kind == RECORD_REFUSED && answer->position != 0 &&
           (first != gateway->reported || (uint64_t)answer->position != first + 1);
}

/* Frees the oldest offer. Returns its outcome, or KESTREL_IDLE if the caller has had one for it. */
static kestrel_polled settle(kestrel_gateway *gateway, const struct outcome *answer, kestrel_outcome *outcome) {
    struct hello *hello = &gateway->link.hello;
    const struct offer *offer = offer_at(gateway, hello->first_offer);
    bool is_owed = hello->first_offer == gateway->reported;
    hello->first_offer += offer_bytes(offer->length);
    hello->last_sequenced = answer->last_sequenced;
    gateway->unanswered--;
    gateway->cost_bytes -= cost_of(offer);
    gateway->is_draining |= answer->record.kind == RECORD_REFUSED;
    if (gateway->is_draining && gateway->unanswered == 0) {
        gateway->is_draining = false;
        gateway->next_seq = hello->last_sequenced + 1;
    }
    kestrel_link_consume(&gateway->link, &answer->record);
    if (!is_owed) {
        return KESTREL_IDLE;
    }
    gateway->reported = hello->first_offer;
    if (answer->record.kind != RECORD_SEQUENCED) {
        *outcome = (kestrel_outcome){.seq = offer->seq, .cause = (kestrel_cause)answer->record.detail};
        return answer->record.kind == RECORD_REFUSED ? KESTREL_REFUSED : KESTREL_UNKNOWN;
    }
    /* A new message that a relay has sent again meets its own copy. Only the leader knows which twin's that is. */
    bool is_own = offer->is_new && hello->role != ROLE_TWIN;
    *outcome = (kestrel_outcome){
        .seq = offer->seq, .position = answer->position, .duplicate = answer->record.detail && !is_own};
    return KESTREL_SEQUENCED;
}

static bool gives_up(kestrel_gateway *gateway, int64_t now_ns, kestrel_outcome *outcome) {
    kestrel_cause end = gateway->link.ended_by;
    const struct offer *offer = offer_at(gateway, gateway->reported);
    if (gateway->reported == gateway->link.offered || (end == KESTREL_CAUSE_NONE && now_ns < offer->deadline_ns)) {
        return false;
    }
    gateway->reported += offer_bytes(offer->length);
    *outcome = (kestrel_outcome){.seq = offer->seq, .cause = end == KESTREL_CAUSE_NONE ? KESTREL_CAUSE_TIMED_OUT : end};
    return true;
}

kestrel_polled kestrel_gateway_poll(kestrel_gateway *gateway, kestrel_outcome *outcome) {
    struct link *link = &gateway->link;
    int64_t now_ns = kestrel_link_begin_poll(link);
    for (;;) {
        const struct record *record = kestrel_link_peek(link);
        if (kestrel_link_has_resumed(link, now_ns)) {
            return KESTREL_RESUMED;
        }
        if (record == NULL) {
            return gives_up(gateway, now_ns, outcome) ? KESTREL_UNKNOWN : kestrel_link_tend(link, now_ns);
        }
        if (record->kind == RECORD_OPENED) {
            on_opened(gateway, (const void *)record);
            continue;
        }
        if (comes_too_late(gateway, (const void *)record)) {
            kestrel_link_consume(link, record);
            continue;
        }
        kestrel_polled polled = settle(gateway, (const void *)record, outcome);
        if (polled != KESTREL_IDLE) {
            return polled;
        }
    }
}

void kestrel_gateway_wait(kestrel_gateway *gateway, uint32_t timeout_us) {
    kestrel_link_begin_poll(&gateway->link);
    kestrel_link_wait(&gateway->link, timeout_us);
}

void kestrel_gateway_close(kestrel_gateway *gateway) {
    if (gateway != NULL) {
        kestrel_link_close(&gateway->link);
        free(gateway);
    }
}
