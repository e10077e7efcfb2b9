package io.kestrel.chaos.history;

import io.kestrel.client.KestrelException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** An event as a line: its name and then its fields, with tabs between, so that grep and awk can read a record. */
final class Lines {
    private static final Map<String, Layout> LAYOUTS = new HashMap<>();

    private record Layout(Constructor<?> constructor, List<Method> fields) {}

    static {
        for (Class<?> type : Event.class.getPermittedSubclasses()) {
            List<Method> fields = Stream.of(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toList();
            LAYOUTS.put(type.getSimpleName(), new Layout(type.getConstructors()[0], fields));
        }
    }

    private Lines() {}

    static String format(Event event) {
        String name = event.getClass().getSimpleName();
        StringBuilder line = new StringBuilder(name);
        try {
            for (Method field : LAYOUTS.get(name).fields()) {
                Object value = field.invoke(event);
                line.append('\t').append(value instanceof String text ? text.replaceAll("\\s+", " ") : value);
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(name, e);
        }
        return line.append('\n').toString();
    }

    static Event parse(String line) {
        String[] words = line.split("\t", -1);
        Layout layout = LAYOUTS.get(words[0]);
        if (layout == null || words.length != layout.fields().size() + 1) {
            throw new KestrelException("'" + line + "' is not an event; name a folder that `kestrel chaos` wrote.");
        }
        Object[] values = new Object[words.length - 1];
        Arrays.setAll(values, i -> value(layout.fields().get(i).getReturnType(), words[i + 1]));
        try {
            return (Event) layout.constructor().newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(line, e);
        }
    }

    private static Object value(Class<?> type, String word) {
        if (type == long.class) {
            return Long.valueOf(word);
        } else if (type == int.class) {
            return Integer.valueOf(word);
        } else if (type == boolean.class) {
            return Boolean.valueOf(word);
        } else if (type.isEnum()) {
            return Stream.of(type.getEnumConstants())
                    .filter(constant -> constant.toString().equals(word))
                    .findFirst()
                    .orElseThrow();
        }
        return word;
    }
}
