package io.kestrel.cli.process;

import io.kestrel.client.os.Quantities;
import picocli.CommandLine.ITypeConverter;

/** For an option in bytes, such as {@code 64MiB}. An option that is a {@code Duration} needs no converter. */
public final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) throws Exception {
        return Converters.of(Quantities::bytes).convert(text);
    }
}
