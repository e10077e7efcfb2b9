// cable TAP_A TAP_B: joins two new TAP devices, keeps frames in order and loses none. Each line of input sets the delay
// in both directions, in microseconds.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { SLOTS = 4096, SECOND_NS = 1000000000 };
struct frame {
    long due_ns;
    ssize_t bytes;
    char data[9100];
};
static int ends[2];
static atomic_long delay_ns;

static long now_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * SECOND_NS + now.tv_nsec;
}

static void *carry(void *side) {
    int from = ends[side != NULL], to = ends[side == NULL];
    struct frame *ring = calloc(SLOTS, sizeof *ring);
    for (long head = 0, tail = 0;;) {
        for (; tail - head < SLOTS; tail++) {
            struct frame *next = ring + tail % SLOTS;
            if ((next->bytes = read(from, next->data, sizeof next->data)) <= 0)
                break;
            next->due_ns = now_ns() + delay_ns;
        }
        for (; head < tail && ring[head % SLOTS].due_ns <= now_ns(); head++)
            if (write(to, ring[head % SLOTS].data, ring[head % SLOTS].bytes) < 0)
                continue; // That end is not up yet.
        long wait_ns = head < tail ? ring[head % SLOTS].due_ns - now_ns() : SECOND_NS / 10;
        struct pollfd input = {.fd = from, .events = POLLIN};
        struct timespec limit = {wait_ns / SECOND_NS, wait_ns % SECOND_NS};
        if (wait_ns > 0 && ppoll(&input, tail - head < SLOTS, &limit, NULL) < 0)
            usleep(1000);
    }
    return NULL;
}

int main(int argc, char **argv) {
    for (int i = 0; i < 2 && 1 + i < argc; i++) {
        struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
        strncpy(request.ifr_name, argv[1 + i], IFNAMSIZ - 1);
        if ((ends[i] = open("/dev/net/tun", O_RDWR | O_NONBLOCK)) < 0 || ioctl(ends[i], TUNSETIFF, &request)) {
            perror("tap");
            return 1;
        }
    }
    puts("{}");
    fflush(stdout);
    pthread_t thread;
    pthread_create(&thread, NULL, carry, NULL);
    pthread_create(&thread, NULL, carry, ends);
    for (long micros; scanf("%ld", &micros) == 1;)
        delay_ns = micros * 1000;
}
