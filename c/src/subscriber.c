#include "link.h"

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>

#define MAX_RANGES 10000

/* The hello always names the place after the last entry that was polled, so any later relay goes on from there. */
struct kestrel_subscriber {
    struct link link;
    /* Of the bookmark, whose other parts are in the hello; 0 if there is none. */
    int64_t marked_position;
    int64_t behind_after_ns;
    /* A live subscriber is owed a notice before any stale entry. One that replays is neither live nor behind. */
    bool is_live;
    bool is_behind;
};

/* As Bookmark.java words it: the position, the stream, the way back to the batch's start, and the checksum. */
static bool parse_bookmark(const char *text, struct hello *hello) {
    uint64_t position = 0;
    uint32_t distance = 0;
    int checksum_at = 0;
    int checksum_end = 0;
    int end = 0;
    if (text == NULL ||
        sscanf(text, "%19" SCNu64 "@%16" SCNx64 "-%8" SCNx32 "-%n%16" SCNx64 "%n %n", &position, &hello->stream_id,
               &distance, &checksum_at, &hello->checksum, &checksum_end, &end) != 4 ||
        text[end] != '\0' || checksum_end - checksum_at != 16 || position > INT64_MAX || distance == 0 ||
        distance > position) {
        return kestrel_fail(KESTREL_CAUSE_INVALID, "'%.100s' is not a bookmark; give one whole, as it was saved.",
                            text == NULL ? "" : text);
    }
    hello->start = (int64_t)position;
    hello->batch_position = (int64_t)(position - distance);
    return true;
}

bool kestrel_bookmark(const kestrel_subscriber *subscriber, char text[KESTREL_BOOKMARK_BYTES]) {
    const struct hello *hello = &subscriber->link.hello;
    int64_t position = subscriber->marked_position;
    if (position != 0) {
        snprintf(text, KESTREL_BOOKMARK_BYTES, "%" PRId64 "@%016" PRIx64 "-%" PRIx64 "-%016" PRIx64, position,
                 hello->stream_id, (uint64_t)(position - hello->batch_position), hello->checksum);
    }
    return position != 0;
}

uint64_t kestrel_stream_id(const kestrel_subscriber *subscriber) { return subscriber->link.hello.stream_id; }

static bool describe(const kestrel_read_options *read, struct hello *hello) {
    if (read == NULL || (unsigned)read->from > KESTREL_FROM_BOOKMARK) {
        return kestrel_fail(KESTREL_CAUSE_INVALID, "The read options must say where to start.");
    }
    if (read->topic_count > (read->topics == NULL ? 0 : MAX_RANGES) ||
        read->client_count > (read->clients == NULL ? 0 : MAX_RANGES)) {
        return kestrel_fail(KESTREL_CAUSE_INVALID,
                            "A filter lists at most 10,000 ranges of topics, and as many of client IDs.");
    }
    *hello = (struct hello){.role = ROLE_SUBSCRIBER,
                            .client = read->start_client,
                            .from = read->from,
                            .passed = -1,
                            .start = read->start,
                            .stream_id = read->stream_id,
                            .topic_count = (uint32_t)read->topic_count,
                            .client_count = (uint32_t)read->client_count,
                            .wants_events = read->events};
    if (read->from == KESTREL_FROM_BOOKMARK && !parse_bookmark(read->bookmark, hello)) {
        return false;
    }
    return read->stream_id == 0 || read->stream_id == hello->stream_id ||
           kestrel_fail(KESTREL_CAUSE_INVALID, "The bookmark is of another stream than stream_id.");
}

/*
 * The start, the live end and the next number would have moved by the time of a resume, so whatever was searched for
 * gives way to its position. A time may be yet to come, and a bookmark is checked, so those stay. But a bookmark that
 * the stream has left far behind gives way too, as when little passes the filter.
 */
static void on_place(kestrel_subscriber *subscriber, const struct place *place) {
    struct hello *hello = &subscriber->link.hello;
    if (place->record.kind == RECORD_PROGRESS && place->record.detail == PROGRESS_KEEPS_START) {
        hello->passed = place->position > hello->passed ? place->position : hello->passed;
    } else if (place->record.kind == RECORD_PROGRESS ||
               (hello->from != KESTREL_FROM_TIME && hello->from != KESTREL_FROM_BOOKMARK)) {
        hello->from = KESTREL_FROM_POSITION;
        hello->start = place->position;
    }
    hello->stream_id = place->stream_id;
    subscriber->behind_after_ns = place->behind_after_ns;
    if (place->behind_after_ns < subscriber->link.stall_ns) {
        subscriber->link.stall_ns = place->behind_after_ns;
    }
    kestrel_link_consume(&subscriber->link, &place->record);
}

kestrel_subscriber *kestrel_subscriber_open(const kestrel_options *options, const kestrel_read_options *read) {
    struct hello hello;
    if (!describe(read, &hello)) {
        return NULL;
    }
    kestrel_subscriber *subscriber = calloc(1, sizeof *subscriber);
    if (subscriber == NULL) {
        kestrel_fail(KESTREL_CAUSE_OTHER, "This process is out of memory.");
        return NULL;
    }
    subscriber->link.hello = hello;
    subscriber->marked_position = read->from == KESTREL_FROM_BOOKMARK ? hello.start : 0;
    subscriber->is_live = read->from == KESTREL_FROM_LIVE;
    if (!kestrel_link_open(&subscriber->link, options, read->topics, read->clients)) {
        kestrel_subscriber_close(subscriber);
        return NULL;
    }
    on_place(subscriber, (const void *)kestrel_link_peek(&subscriber->link));
    return subscriber;
}

/* Returns whether the caller is owed KESTREL_CAUGHT_UP. */
static bool becomes_live(kestrel_subscriber *subscriber) {
    bool was_behind = subscriber->is_behind;
    subscriber->is_live = true;
    subscriber->is_behind = false;
    return was_behind;
}

/* The relay's own verdict is not enough, since entries also wait in the ring. Half of the limit keeps it from flapping.
 */
static kestrel_polled take(kestrel_subscriber *subscriber, const struct entry *next, int64_t now_ns,
                           kestrel_entry *entry) {
    struct hello *hello = &subscriber->link.hello;
    int64_t age_ns = now_ns > next->committed_ns ? now_ns - next->committed_ns : 0;
    bool was_live = (next->record.detail & ENTRY_IS_LIVE) != 0;
    if (subscriber->is_live && (!was_live || age_ns > subscriber->behind_after_ns)) {
        subscriber->is_live = false;
        subscriber->is_behind = true;
        return KESTREL_FELL_BEHIND;
    }
    if (!subscriber->is_live && was_live && age_ns < subscriber->behind_after_ns / 2 && becomes_live(subscriber)) {
        return KESTREL_CAUGHT_UP;
    }
    *entry = (kestrel_entry){.position = next->position,
                             .next_position = next->position + next->frame_bytes,
                             .number = next->number,
                             .seq = next->seq,
                             .topic = next->topic,
                             .time_ns = next->time_ns,
                             .age_ns = age_ns,
                             .client = next->client,
                             .event = (kestrel_event)(next->record.detail >> ENTRY_EVENT_SHIFT),
                             .time_is_uncertain = (next->record.detail & ENTRY_TIME_IS_UNCERTAIN) != 0,
                             .bytes = next + 1,
                             .length = next->record.length - sizeof *next};
    hello->from = KESTREL_FROM_BOOKMARK;
    hello->start = subscriber->marked_position = entry->next_position;
    hello->batch_position = next->batch_position;
    hello->checksum = next->checksum;
    kestrel_link_consume(&subscriber->link, &next->record);
    return entry->event == KESTREL_EVENT_NONE ? KESTREL_MESSAGE : KESTREL_EVENT;
}

/* The proof is read before the ring is found empty, so it covers no entry that has yet to be polled. */
static bool has_read_all(kestrel_subscriber *subscriber, int64_t now_ns) {
    struct link *link = &subscriber->link;
    return now_ns - link->region->level_ns < subscriber->behind_after_ns / 2 && kestrel_link_peek(link) == NULL;
}

kestrel_polled kestrel_subscriber_poll(kestrel_subscriber *subscriber, kestrel_entry *entry) {
    struct link *link = &subscriber->link;
    int64_t now_ns = kestrel_link_begin_poll(link);
    const struct record *record;
    while ((record = kestrel_link_peek(link)) != NULL && record->kind != RECORD_ENTRY) {
        on_place(subscriber, (const void *)record);
    }
    if (kestrel_link_has_resumed(link, now_ns)) {
        return KESTREL_RESUMED;
    }
    if (record != NULL) {
        return take(subscriber, (const void *)record, now_ns, entry);
    }
    if (!subscriber->is_live && has_read_all(subscriber, now_ns) && becomes_live(subscriber)) {
        return KESTREL_CAUGHT_UP;
    }
    return kestrel_link_tend(link, now_ns);
}

void kestrel_subscriber_wait(kestrel_subscriber *subscriber, uint32_t timeout_us) {
    kestrel_link_wait(&subscriber->link, timeout_us);
}

void kestrel_subscriber_close(kestrel_subscriber *subscriber) {
    if (subscriber != NULL) {
        kestrel_link_close(&subscriber->link);
        free(subscriber);
    }
}
