package io.kestrel.transport.os;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.kestrel.transport.Address;
import io.kestrel.transport.Network;
import io.kestrel.transport.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IsolationSwitchTest {
    private static final long LOOPBACK = Address.of(0x7F000001, 0);
    private static final long SELF = ProcessHandle.current().pid();

    @Test
    void onlyTheNamedProcessIsCutOffAndInBothDirections(@TempDir Path folder) {
        IsolationSwitch control = IsolationSwitch.create(folder.resolve("switch"));
        try (Network guarded = IsolationSwitch.watch(folder.resolve("switch")).guard(new UdpNetwork());
                Network plain = new UdpNetwork()) {
            Socket inside = guarded.open(LOOPBACK);
            Socket outside = plain.open(LOOPBACK);
            List<Integer> heardInside = new ArrayList<>();
            List<Integer> heardOutside = new ArrayList<>();

            control.isolate(SELF);
            exchange(inside, outside, 1);
            guarded.await(TimeUnit.SECONDS.toNanos(10));
            receive(inside, heardInside);
            control.isolate(SELF + 1);
            exchange(inside, outside, 2);

            await().pollInSameThread().until(() -> receive(inside, heardInside));
            await().pollInSameThread().until(() -> receive(outside, heardOutside));
            assertThat(heardInside).containsExactly(2);
            assertThat(heardOutside).containsExactly(2);
        }
    }

    @Test
    void aSeveredLinkIsDeadInOneDirectionUntilItIsMended(@TempDir Path folder) {
        IsolationSwitch control = IsolationSwitch.create(folder.resolve("switch"));
        try (Network guarded = IsolationSwitch.watch(folder.resolve("switch")).guard(new UdpNetwork());
                Network plain = new UdpNetwork()) {
            Socket inside = guarded.open(LOOPBACK);
            Socket outside = plain.open(LOOPBACK);
            int port = Address.port(outside.address());
            List<Integer> heardInside = new ArrayList<>();
            List<Integer> heardOutside = new ArrayList<>();

            control.sever(SELF, IsolationSwitch.Direction.TO, port, port);
            exchange(inside, outside, 1);
            await().pollInSameThread().until(() -> receive(inside, heardInside));
            control.mend();
            control.sever(SELF, IsolationSwitch.Direction.FROM, port, port);
            exchange(inside, outside, 2);
            await().pollInSameThread().until(() -> inside.receive((_, _, _, length) -> heardInside.add(length)) > 0);

            await().pollInSameThread().until(() -> receive(outside, heardOutside));
            assertThat(heardInside).containsExactly(1);
            assertThat(heardOutside).containsExactly(2);
        }
    }

    @Test
    void onlyTheNamedProcessHasASlowDisk(@TempDir Path folder) {
        IsolationSwitch control = IsolationSwitch.create(folder.resolve("switch"));
        IsolationSwitch watched = IsolationSwitch.watch(folder.resolve("switch"));

        control.slowDisk(SELF, 50_000_000);
        assertThat(watched.diskDelayNs()).isEqualTo(50_000_000);
        control.slowDisk(SELF + 1, 50_000_000);
        assertThat(watched.diskDelayNs()).isZero();
    }

    private static void exchange(Socket one, Socket other, int length) {
        one.send(other.address(), new UnsafeBuffer(new byte[length]), 0, length);
        one.flush();
        other.send(one.address(), new UnsafeBuffer(new byte[length]), 0, length);
        other.flush();
    }

    private static boolean receive(Socket socket, List<Integer> lengths) {
        socket.receive((_, _, _, length) -> lengths.add(length));
        return !lengths.isEmpty();
    }
}
