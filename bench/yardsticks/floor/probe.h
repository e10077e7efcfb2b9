// What the probes share.
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static inline long now(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000L + t.tv_nsec;
}

static inline int ascending(const void *a, const void *b) {
    long x = *(long *)a, y = *(long *)b;
    return (x > y) - (x < y);
}

static inline void must(int ok, const char *what) {
    if (!ok) {
        perror(what);
        exit(1);
    }
}
