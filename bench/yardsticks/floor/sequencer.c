// What one sequencing thread can do: take requests from lanes' rings, check each number, copy it into the log, and
// sum it.
//
// usage: sequencer LANES [copy|refer]
//   refer    the thread reads only each envelope's header, and the lane would do the copy and the sum
#define _GNU_SOURCE
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "probe.h"

enum { REQUEST = 144, FRAME = 136, PER_ENVELOPE = 4, SLOTS = 4096, TURN = 128, LOG = 256 << 20, CLIENTS = 64 };
static struct {
    _Alignas(128) _Atomic long written;
    _Alignas(128) _Atomic long taken;
    _Alignas(128) long ring[SLOTS][REQUEST / 8];
} lanes[16];
static long last[16 * CLIENTS];

static _Noreturn void *lane(void *arg) {
    for (long me = (long)arg, at = 0, seq[CLIENTS] = {0};; lanes[me].written = at) {
        while (at + TURN - lanes[me].taken > SLOTS)
            __builtin_ia32_pause();
        for (long end = at + TURN; at < end; at++) {
            long *request = memset(lanes[me].ring[at % SLOTS], at, REQUEST), client = at / PER_ENVELOPE % CLIENTS;
            request[0] = me * CLIENTS + client, request[1] = ++seq[client];
        }
    }
}

__attribute__((target("sse4.2"))) int main(int argc, char **argv) {
    long count = argc > 1 ? atol(argv[1]) : 6, step = argc > 2 && *argv[2] == 'r' ? PER_ENVELOPE : 1, end = 0,
         messages = 0;
    char *log = memset(malloc(LOG + FRAME), 1, LOG + FRAME);
    unsigned sums = 0;
    pthread_t t;
    for (long i = 0; i < count; i++)
        pthread_create(&t, NULL, lane, (void *)i);
    long start = now();
    while (now() - start < 1000000000)
        for (long l = 0; l < count; l++) {
            long at = lanes[l].taken;
            if (at == lanes[l].written)
                continue;
            for (long i = 0; step == 1 && i < TURN * REQUEST; i += 64)
                __builtin_prefetch((char *)lanes[l].ring[at % SLOTS] + i);
            for (long stop = at + TURN; at < stop; at += step, end = (end + step * FRAME) % LOG) {
                long *request = lanes[l].ring[at % SLOTS], sum = 0;
                if (request[1] != last[request[0]] + 1)
                    abort();
                last[request[0]] += step;
                if (step > 1)
                    continue;
                memcpy(log + end, request, FRAME);
                for (int i = 0; i < FRAME / 8; i++)
                    sum = __builtin_ia32_crc32di(sum, request[i]);
                sums ^= sum;
            }
            lanes[l].taken = at;
            messages += TURN;
        }
    printf("%s: %.1fM msg/s, %.1f ns each, %.1f GB/s of log (%x)\n", step > 1 ? "refer" : "copy", messages / 1e6,
           1e9 / messages, messages * FRAME / 1e9, sums + log[end / 2]);
}
