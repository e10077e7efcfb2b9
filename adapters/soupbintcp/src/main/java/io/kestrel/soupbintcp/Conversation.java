package io.kestrel.soupbintcp;

import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.Optional;

/** An accepted session. The caller's thread sends, and one more receives, so that neither direction blocks the other. */
final class Conversation {
    private static final Duration PATIENCE = Duration.ofMillis(200);
    /**
     * How long a client may take to read its last packets, which the kernel would drop if its next heartbeat met a closed
     * socket. The wait ends sooner when the client closes or falls silent.
     */
    private static final Duration PARTING = Duration.ofMinutes(10);

    private final Link link;
    private final Service service;

    private volatile boolean listening = true;
    private volatile String complaint;

    Conversation(Link link, Service service) {
        this.link = link;
        this.service = service;
    }

    /** Returns the error that ended it, if one did. */
    Optional<String> run() throws IOException, InterruptedException {
        link.sendLoginAccepted(service.name(), service.first());
        Thread receiver = Thread.ofPlatform().name("soup-in").daemon().start(this::receive);
        try {
            Optional<String> error = send();
            receiver.interrupt();
            // Not End of Session, which would tell the client that it has missed nothing.
            if (error.isPresent()) {
                link.send(Link.DEBUG, error.get());
            }
            link.finishSending();
            boolean _ = receiver.join(PARTING);
            return error;
        } finally {
            receiver.interrupt();
        }
    }

    private Optional<String> send() throws IOException, InterruptedException {
        try {
            while (listening || service.owesAnswers()) {
                service.sendNext(link, PATIENCE);
            }
            return Optional.ofNullable(complaint);
        } catch (KestrelException e) {
            return Optional.of(e.getMessage());
        }
    }

    /** A client that falls silent is cut off, which also frees a sender that waits for it. */
    private void receive() {
        try {
            receiveUntilLogout();
            listening = false;
            link.discardInput();
        } catch (IOException e) {
            listening = false;
            link.close();
        }
    }

    /** Or until the sender interrupts it, as nothing more would be answered. */
    private void receiveUntilLogout() throws IOException {
        try {
            while (true) {
                Link.Packet packet = link.receive(Link.MAX_PAYLOAD_BYTES);
                if (Thread.interrupted()) {
                    return;
                }
                switch (packet.type()) {
                    case Link.UNSEQUENCED_DATA -> service.accept(packet.payload());
                    case Link.LOGOUT_REQUEST -> {
                        return;
                    }
                    case Link.CLIENT_HEARTBEAT -> service.onHeard();
                    default -> throw new ProtocolException("A client sends no packet of type " + packet.type() + ".");
                }
            }
        } catch (KestrelException | ProtocolException e) {
            complaint = e.getMessage();
        } catch (InterruptedException e) {
            // The session is over, and the rest of the input is discarded.
        }
    }
}
