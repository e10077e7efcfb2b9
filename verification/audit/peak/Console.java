import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** How a scenario drives a program: a cluster file and NAME=VALUE as arguments, commands in, and lines of JSON out. */
final class Console {
    private final Map<String, String> values = new HashMap<>();

    /** From now on, an exception in any thread ends the program with exit code 2. */
    Console(String[] arguments) {
        Thread.setDefaultUncaughtExceptionHandler((_, e) -> {
            e.printStackTrace();
            Runtime.getRuntime().halt(2);
        });
        values.put("cluster", arguments[0]);
        for (int i = 1; i < arguments.length; i++) {
            String[] pair = arguments[i].split("=", 2);
            values.put(pair[0], pair[1]);
        }
    }

    boolean has(String name) {
        return values.containsKey(name);
    }

    String text(String name) {
        return values.get(name);
    }

    int number(String name) {
        return Integer.parseInt(text(name));
    }

    Path path(String name) {
        return Path.of(text(name));
    }

    /** Passes each line of standard input to the handler, on a thread of its own. */
    static void onCommand(Consumer<String> handler) {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        Thread.ofPlatform().daemon().start(() -> input.lines().forEach(handler));
    }

    /** The format has single quotes where the JSON has double ones. */
    static void print(String format, Object... values) {
        System.out.println(format.replace('\'', '"').formatted(values));
    }
}
