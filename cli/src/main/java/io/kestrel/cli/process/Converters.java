package io.kestrel.cli.process;

import io.kestrel.client.KestrelException;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Adapts Kestrel's parsers to picocli. */
public final class Converters {
    private Converters() {}

    /** Makes a parser's complaint one of bad usage. */
    public static <T> ITypeConverter<T> of(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (KestrelException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }
}
