package io.kestrel.client.os;

import io.kestrel.client.KestrelException;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;

/** Names the flags that Agrona needs. Without them, a class would fail to load later, perhaps on a background thread. */
final class JvmFlags {
    private JvmFlags() {}

    static void require() {
        Module base = Object.class.getModule();
        Module agrona = DirectBuffer.class.getModule();
        String missing = Stream.of(
                        base.isExported("jdk.internal.misc", agrona) ? null : "jdk.internal.misc",
                        base.isOpen("java.util.zip", agrona) ? null : "java.util.zip")
                .filter(Objects::nonNull)
                .map(name -> "--add-opens java.base/" + name + "=" + Objects.toString(agrona.getName(), "ALL-UNNAMED"))
                .collect(Collectors.joining(" "));
        if (!missing.isEmpty()) {
            throw new KestrelException("This JVM lacks a flag that Kestrel needs; start it with `" + missing + "`.");
        }
    }
}
