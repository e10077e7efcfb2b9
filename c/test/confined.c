/*
 * For CGatewayIT: opens a gateway, confines itself, and prints "opened". After its next resume it publishes a message,
 * prints "sequenced", and ends.
 *   confined chdir|pthread_exit|mlockall|fsize SOCKET KEY CLIENT
 */
#define _GNU_SOURCE
#include "kestrel.h"

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#define CAPABILITY_VERSION 0x20080522

static void *publish_after_a_resume(void *gateway) {
    kestrel_outcome outcome;
    puts("opened");
    for (kestrel_polled polled; (polled = kestrel_gateway_poll(gateway, &outcome)) != KESTREL_SEQUENCED;) {
        if (polled == KESTREL_RESUMED) {
            kestrel_offer(gateway, kestrel_next_seq(gateway), KESTREL_NO_TOPIC, "order", 5);
        } else if (polled == KESTREL_ENDED) {
            printf("ended %s\n", kestrel_error());
            exit(1);
        } else if (polled == KESTREL_INTERRUPTED) {
            puts("interrupted");
        }
        kestrel_gateway_wait(gateway, 5000);
    }
    puts("sequenced");
    exit(0);
}

/* Linux's default limit has room for one region. It binds root only without its capabilities. */
static bool lock_memory(void) {
    uint32_t header[2] = {CAPABILITY_VERSION, 0};
    uint32_t none[6] = {0};
    return setrlimit(RLIMIT_MEMLOCK, &(struct rlimit){8 << 20, 8 << 20}) == 0 &&
           syscall(SYS_capset, header, none) == 0 && mlockall(MCL_FUTURE) == 0;
}

int main(int argc, char **argv) {
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (argc != 5 || (strcmp(argv[1], "mlockall") == 0 && !lock_memory()) ||
        (strcmp(argv[1], "fsize") == 0 && setrlimit(RLIMIT_FSIZE, &(struct rlimit){4 << 20, 4 << 20}) != 0)) {
        puts("failed to confine itself");
        return 2;
    }
    kestrel_gateway *gateway = kestrel_gateway_open(&(kestrel_options){argv[2], argv[3], 600000}, atoi(argv[4]));
    if (gateway == NULL) {
        printf("failed %s\n", kestrel_error());
        return 0;
    }
    pthread_t poller;
    if (strcmp(argv[1], "pthread_exit") == 0 && pthread_create(&poller, NULL, publish_after_a_resume, gateway) == 0) {
        pthread_exit(NULL);
    }
    if (strcmp(argv[1], "chdir") == 0 && chdir("/") != 0) {
        return 2;
    }
    publish_after_a_resume(gateway);
}
