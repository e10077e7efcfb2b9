package io.kestrel.examples.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.SessionID;

class GroupCommitStoreTest {
    private final List<String> sent = new ArrayList<>();

    @TempDir
    Path folder;

    private GroupCommitStore store;

    @BeforeEach
    void restart() throws IOException {
        store = new GroupCommitStore(folder, new SessionID("FIX.4.4", "VENUE", "ALICE"));
    }

    @Test
    void messageOutsideAGroupIsCountedAndSentAtOnce() throws IOException {
        send("logon");
        restart();

        assertThat(sent).containsExactly("logon");
        assertThat(stored()).isEqualTo(sent);
    }

    @Test
    void crashInAGroupLeavesExactlyWhatWasSent() throws IOException {
        store.groupThisThreadsMessages();
        send("first");
        send("second");
        assertThat(sent).isEmpty();
        store.commit();
        send("third");
        restart();

        assertThat(sent).containsExactly("first", "second");
        assertThat(stored()).isEqualTo(sent);
    }

    @Test
    void messageThatACrashLeftUncountedIsNeverResentHoweverManyFollow() throws IOException {
        store.set(1, "uncounted");
        restart();
        store.groupThisThreadsMessages();
        for (int i = 0; i < 11_000; i++) {
            send("report");
        }

        assertThat(stored()).hasSize(11_000).doesNotContain("uncounted");
    }

    @Test
    void nothingIsSentAfterASyncHasFailed() throws IOException {
        Path body = folder.resolve("FIX.4.4-VENUE-ALICE.body");
        Files.delete(body);
        assertThatIOException().isThrownBy(() -> send("heartbeat"));
        Files.createFile(body);

        assertThatIOException().isThrownBy(() -> send("report"));
        assertThat(sent).isEmpty();
    }

    /** Makes the calls that a session makes. */
    private void send(String message) throws IOException {
        store.set(store.getNextSenderMsgSeqNum(), message);
        store.incrNextSenderMsgSeqNum();
        store.whenCommitted(() -> sent.add(message));
    }

    private List<String> stored() throws IOException {
        List<String> messages = new ArrayList<>();
        store.get(1, store.getNextSenderMsgSeqNum() - 1, messages);
        return messages;
    }
}
