/* The memory that one gateway or subscriber shares with its relay. Region.java is the other side; see
 * journal/c-client.md. */
#ifndef KESTREL_REGION_H
#define KESTREL_REGION_H

#include <stdalign.h>
#include <stdatomic.h>
#include <stddef.h>
#include <stdint.h>

enum {
    REGION_VERSION = 1,
    SMALL_RING_BYTES = 1 << 20,
    LARGE_RING_BYTES = 4 << 20,
    /* A record that starts near a ring's end runs on into this, so none wraps. */
    OVERHANG_BYTES = 68 << 10,
    MAX_TEXT_BYTES = 1024
};

enum library_state { LIBRARY_ATTACHED, LIBRARY_CLOSED, LIBRARY_MOVED };

/*
 * Positions only grow, and times are by the host's boot clock. A library or relay of release 0.3.0 leaves the fields
 * that it lacks at 0.
 */
struct region {
    /* The library writes these. */
    alignas(128) uint32_t version;
    _Atomic uint32_t library_state;
    _Atomic int64_t polled_ns;
    alignas(128) _Atomic uint64_t offered;
    alignas(128) _Atomic uint64_t consumed;
    /* The oldest offer that the library still kept when it had consumed that much. */
    _Atomic uint64_t first_offer;
    /* A sleeper sets its flag, and whoever wakes it clears that. */
    alignas(128) _Atomic uint32_t library_sleeps;
    _Atomic uint32_t relay_sleeps;
    /* The relay writes these. */
    alignas(128) _Atomic uint64_t produced;
    alignas(128) _Atomic int64_t pulse_ns;
    _Atomic int64_t level_ns;
    _Atomic uint32_t is_dropped;
    /* How much a gateway may have unanswered, or 0 for no limit. */
    alignas(128) _Atomic uint64_t credit_bytes;

    /* The hello, and then a gateway's records. */
    alignas(4096) uint8_t small_ring[SMALL_RING_BYTES + OVERHANG_BYTES];
    /* A gateway's offers, or a subscriber's records. */
    uint8_t large_ring[LARGE_RING_BYTES + OVERHANG_BYTES];
};

enum role { ROLE_GATEWAY, ROLE_TWIN, ROLE_SUBSCRIBER };

/* All that a relay needs to carry on. The topics' ranges, the clients' ranges and the key's text follow it. */
struct hello {
    uint32_t role;
    uint32_t key_bytes;
    int32_t client;
    uint32_t from;
    /* A gateway's holder, whose generation is 0 until it has opened, and its first unanswered offer. */
    int64_t history;
    int32_t generation;
    int32_t resume_code;
    union {
        int64_t last_sequenced;
        /* A subscriber has all before this position. It is -1 at first, and 0 from release 0.3.0. */
        int64_t passed;
    };
    uint64_t first_offer;
    /* A subscriber's place, in which start is a bookmark's position if it has one; or more facts of a gateway. */
    union {
        int64_t start;
        int64_t began_ns;
    };
    uint64_t stream_id;
    union {
        int64_t batch_position;
        int64_t timeout_ns;
    };
    union {
        uint64_t checksum;
        /* Tells this gateway's next resume from any other's, through however many relays it is tried. */
        uint64_t nonce;
    };
    uint32_t topic_count;
    uint32_t client_count;
    uint32_t wants_events;
    uint32_t unused;
};

/* The message follows. The relay does not read is_new. */
struct offer {
    uint32_t length;
    uint32_t is_new;
    int64_t seq;
    int64_t topic;
    int64_t deadline_ns;
};

enum record_kind {
    RECORD_OPENED = 1,
    RECORD_ENDED,
    /* Why the session has yet to open, or has no source; an empty text says that it has one again. */
    RECORD_OBSTACLE,
    RECORD_SEQUENCED,
    RECORD_REFUSED,
    RECORD_UNKNOWN,
    RECORD_ENTRY,
    RECORD_PROGRESS
};

/* Starts whatever the relay writes. The length includes it, and the next record starts at a multiple of 8. */
struct record {
    uint32_t length;
    uint16_t kind;
    /* A kestrel_cause, whether an outcome is a duplicate, or an entry's flags and event. */
    uint16_t detail;
};

struct gateway_opened {
    struct record record;
    int64_t history;
    int32_t generation;
    int32_t resume_code;
    int64_t last_sequenced;
    int64_t max_bytes;
    int64_t first_topic;
    int64_t last_topic;
    /* Release 0.3.0's record ends here. */
    uint64_t stream_id;
    uint64_t nonce;
};

struct outcome {
    struct record record;
    /* In the stream. For a refusal that frees a number, one more than the offer's in its ring; otherwise 0. */
    int64_t position;
    int64_t last_sequenced;
};

/* For RECORD_OPENED and RECORD_PROGRESS: nothing before the position is still to come. */
struct place {
    struct record record;
    int64_t position;
    uint64_t stream_id;
    int64_t behind_after_ns;
};

/* The detail of a RECORD_PROGRESS that leaves the start as it is, and is only noted beside it. */
enum { PROGRESS_KEEPS_START = 1 };

enum { ENTRY_IS_LIVE = 1, ENTRY_TIME_IS_UNCERTAIN = 2, ENTRY_EVENT_SHIFT = 8 };

/* The message follows. */
struct entry {
    struct record record;
    int64_t position;
    int64_t number;
    int64_t seq;
    int64_t topic;
    int64_t time_ns;
    int64_t committed_ns;
    int64_t batch_position;
    uint64_t checksum;
    int32_t client;
    uint32_t frame_bytes;
};

_Static_assert(offsetof(struct region, credit_bytes) == 768 && sizeof(struct region) == 5386240, "see Region.java");
_Static_assert(sizeof(struct hello) == 96 && sizeof(struct entry) == 80, "see Hello.java and SubscriberSession.java");

static inline uint64_t padded(uint64_t bytes) { return (bytes + 7) & ~UINT64_C(7); }

#endif
