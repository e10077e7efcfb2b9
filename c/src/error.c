#include "link.h"

#include <stdarg.h>
#include <stdio.h>

static _Thread_local kestrel_cause last_cause;
static _Thread_local char last_text[MAX_TEXT_BYTES + 256];

bool kestrel_fail(kestrel_cause cause, const char *format, ...) {
    va_list arguments;
    va_start(arguments, format);
    vsnprintf(last_text, sizeof last_text, format, arguments);
    va_end(arguments);
    last_cause = cause;
    return false;
}

const char *kestrel_error(void) { return last_text; }

kestrel_cause kestrel_error_cause(void) { return last_cause; }

const char *kestrel_cause_text(kestrel_cause cause) {
    switch (cause) {
    case KESTREL_CAUSE_NONE:
        return "nothing has failed";
    case KESTREL_CAUSE_OTHER:
        break;
    case KESTREL_CAUSE_INVALID:
        return "an argument is wrong";
    case KESTREL_CAUSE_TIMED_OUT:
        return "no relay or no majority answered in time, or an overload held it back";
    case KESTREL_CAUSE_CONFLICT:
        return "this sequence number is in the stream with other bytes";
    case KESTREL_CAUSE_FULL:
        return "the cluster has no room";
    case KESTREL_CAUSE_AFTER_GAP:
        return "an earlier number is not in the stream";
    case KESTREL_CAUSE_EXPIRED:
        return "that part of the stream has expired";
    case KESTREL_CAUSE_MISSING:
        return "this sequence number is taken, but the leader cannot compare its bytes just now";
    case KESTREL_CAUSE_FENCED:
        return "a newer publisher has taken this client ID";
    case KESTREL_CAUSE_REVOKED:
        return "the key has been revoked";
    case KESTREL_CAUSE_OPEN_AGAIN:
        return "the cluster cannot tell whether this publisher should have the client ID";
    case KESTREL_CAUSE_LOST:
        return "the cluster has lost part of the stream";
    case KESTREL_CAUSE_OTHER_STREAM:
        return "the cluster has been formatted again";
    case KESTREL_CAUSE_SHUT_OUT:
        return "this twin is shut out, as it sent other bytes than the stream has";
    case KESTREL_CAUSE_UNMATCHED_BOOKMARK:
        return "the stream does not contain what was read before the bookmark";
    }
    return "the relay has ended the session";
}
