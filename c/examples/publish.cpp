// Publishes ten orders as that client, on the topic of the same number, and prints each outcome.
//   publish SOCKET KEY_FILE CLIENT
#include <kestrel.h>

#include <charconv>
#include <cstring>
#include <iostream>
#include <memory>
#include <string>

int main(int argc, char **argv) {
    // Opening a client ID fences its gateway, so a slip must not be read as some number.
    int32_t client = -1;
    const char *const end = argc == 4 ? argv[3] + std::strlen(argv[3]) : nullptr;
    if (argc != 4 || std::from_chars(argv[3], end, client).ptr != end || client < 0) {
        std::cerr << "usage: publish SOCKET KEY_FILE CLIENT\n";
        return 2;
    }
    const kestrel_options options{argv[1], argv[2], 0};
    const std::unique_ptr<kestrel_gateway, decltype(&kestrel_gateway_close)> gateway(
        kestrel_gateway_open(&options, client), kestrel_gateway_close);
    if (!gateway) {
        std::cerr << kestrel_error() << '\n';
        return 1;
    }

    // An earlier process's messages through this number are in the stream, and none of its later ones ever will be.
    const int64_t last = kestrel_last_sequenced(gateway.get()) + 10;
    const auto offer = [&](int64_t seq) {
        const std::string order = "order " + std::to_string(seq);
        return kestrel_offer(gateway.get(), seq, client, order.data(), order.size());
    };
    for (int64_t next = last - 9, confirmed = next - 1; confirmed < last;) {
        const kestrel_offered offered = next <= last ? offer(next) : KESTREL_BACK_PRESSURED;
        next += offered == KESTREL_ACCEPTED;
        if (offered == KESTREL_INVALID) {
            std::cerr << kestrel_error() << '\n';
            return 1;
        }

        kestrel_outcome outcome;
        switch (kestrel_gateway_poll(gateway.get(), &outcome)) {
        case KESTREL_SEQUENCED:
            if (outcome.seq == confirmed + 1) {
                std::cout << ++confirmed << " is sequenced at " << outcome.position << std::endl;
            }
            break;
        case KESTREL_UNKNOWN:
            // The same bytes under the same numbers can get in only once.
            std::cerr << outcome.seq << " is unknown, as " << kestrel_cause_text(outcome.cause) << '\n';
            next = outcome.seq == confirmed + 1 ? outcome.seq : next;
            break;
        case KESTREL_REFUSED:
            std::cerr << outcome.seq << " is refused, as " << kestrel_cause_text(outcome.cause) << '\n';
            return 1;
        case KESTREL_INTERRUPTED:
            std::cerr << kestrel_error() << '\n';
            break;
        case KESTREL_ENDED:
            std::cerr << kestrel_error() << '\n';
            return 1;
        case KESTREL_IDLE:
            // For the lowest latency, spin instead.
            kestrel_gateway_wait(gateway.get(), offered == KESTREL_ACCEPTED ? 0 : 1000);
            break;
        default:
            break;
        }
    }
    return 0;
}
