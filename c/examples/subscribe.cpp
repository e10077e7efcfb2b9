// Prints all that the key may read, with events, until it is stopped. Each line starts with a bookmark, and a later run
// that is given one goes on after that line.
//   subscribe SOCKET KEY_FILE [BOOKMARK]
#include <kestrel.h>

#include <iostream>
#include <memory>
#include <string_view>

int main(int argc, char **argv) {
    if (argc != 3 && argc != 4) {
        std::cerr << "usage: subscribe SOCKET KEY_FILE [BOOKMARK]\n";
        return 2;
    }
    const kestrel_options options{argv[1], argv[2], 0};
    kestrel_read_options read{};
    read.from = argc == 4 ? KESTREL_FROM_BOOKMARK : KESTREL_FROM_START;
    read.bookmark = argv[3];
    read.events = true;
    const std::unique_ptr<kestrel_subscriber, decltype(&kestrel_subscriber_close)> subscriber(
        kestrel_subscriber_open(&options, &read), kestrel_subscriber_close);
    if (!subscriber) {
        std::cerr << kestrel_error() << '\n';
        return 1;
    }

    const char *const events[] = {"", "opened", "closed", "silent", "time"};
    for (;;) {
        kestrel_entry entry;
        char bookmark[KESTREL_BOOKMARK_BYTES];
        switch (kestrel_subscriber_poll(subscriber.get(), &entry)) {
        case KESTREL_MESSAGE:
            kestrel_bookmark(subscriber.get(), bookmark);
            std::cout << bookmark << " client " << entry.client << " #" << entry.seq << ": "
                      << std::string_view(static_cast<const char *>(entry.bytes), entry.length) << '\n';
            break;
        case KESTREL_EVENT:
            kestrel_bookmark(subscriber.get(), bookmark);
            std::cout << bookmark << " client " << entry.client << " " << events[entry.event] << '\n';
            break;
        case KESTREL_FELL_BEHIND:
            std::cerr << "What follows is stale.\n";
            break;
        case KESTREL_CAUGHT_UP:
            std::cerr << "Caught up.\n";
            break;
        case KESTREL_INTERRUPTED:
            std::cerr << kestrel_error() << '\n';
            break;
        case KESTREL_ENDED:
            std::cerr << kestrel_error() << '\n';
            return 1;
        case KESTREL_IDLE:
            // For the lowest latency, spin instead.
            std::cout.flush();
            kestrel_subscriber_wait(subscriber.get(), 10000);
            break;
        default:
            break;
        }
    }
}
