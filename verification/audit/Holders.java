import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.client.Gateway;
import io.kestrel.client.Holder;
import io.kestrel.client.Kestrel;
import io.kestrel.client.KestrelException;
import io.kestrel.client.Outcome;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Opens, resumes and takes over client IDs, which the command line cannot. It answers each line with one of JSON.
 *
 * <pre>
 * connect CONNECTION FILE KEY        open NAME CONNECTION CLIENT       ask NAME CONNECTION CLIENT
 * resume NAME CONNECTION SOURCE      take NAME CONNECTION SOURCE       publish NAME TEXT
 * fill CONNECTION FIRST COUNT        close CONNECTION
 * </pre>
 *
 * A gateway, and the holder that an opening or a question gave, are kept under NAME. SOURCE is such a name.
 */
public final class Holders {
    private final Map<String, Kestrel> connections = new HashMap<>();
    private final Map<String, Gateway> gateways = new HashMap<>();
    private final Map<String, Holder> holders = new HashMap<>();

    public static void main(String[] args) {
        Holders driver = new Holders();
        new BufferedReader(new InputStreamReader(System.in, UTF_8))
                .lines()
                .forEach(line -> System.out.println("{" + driver.answer(line.split(" ")) + "}"));
        driver.connections.values().forEach(Kestrel::close);
    }

    private String answer(String[] words) {
        try {
            return obey(words);
        } catch (KestrelException refusal) {
            return "\"error\":\"" + refusal.getClass().getSimpleName() + "\",\"reason\":" + quoted(refusal.getMessage())
                    + ending(gateways.get(words[1]));
        }
    }

    private String obey(String[] words) {
        String name = words[1];
        switch (words[0]) {
            case "connect" -> connections.put(name, Kestrel.connect(Path.of(words[2]), Path.of(words[3])));
            case "close" -> connections.remove(name).close();
            case "fill" -> fill(connections.get(name), Integer.parseInt(words[2]), Integer.parseInt(words[3]));
            case "publish" -> {
                return published(gateways.get(name), words[2]);
            }
            case "ask" -> {
                return kept(name, connections.get(words[2]).holder(Integer.parseInt(words[3])));
            }
            default -> {
                gateways.put(name, opened(words[0], connections.get(words[2]), words[3]));
                return kept(name, gateways.get(name).holder());
            }
        }
        return "";
    }

    private Gateway opened(String verb, Kestrel kestrel, String operand) {
        Holder source = holders.get(operand);
        return switch (verb) {
            case "open" -> kestrel.gateway(Integer.parseInt(operand));
            case "resume" -> kestrel.resume(source, source.lastSequenced() + 1);
            case "take" -> kestrel.takeOver(source, source.lastSequenced() + 1);
            default -> throw new IllegalArgumentException(verb);
        };
    }

    private static void fill(Kestrel kestrel, int first, int count) {
        List<Gateway> all =
                IntStream.range(first, first + count).mapToObj(kestrel::gateway).toList();
        all.forEach(gateway -> gateway.publishAsync(new byte[1]));
        all.forEach(Gateway::lastSequenced);
    }

    private String kept(String name, Holder holder) {
        holders.put(name, holder);
        return "\"history\":" + holder.history() + ",\"generation\":" + holder.generation() + ",\"last\":"
                + holder.lastSequenced();
    }

    private static String published(Gateway gateway, String text) {
        String outcome =
                switch (gateway.publish(text.getBytes(UTF_8))) {
                    case Outcome.Sequenced done ->
                        "\"sequenced\",\"seq\":" + done.seq() + ",\"position\":" + done.position();
                    case Outcome.Refused no -> "\"refused\",\"reason\":" + quoted(no.reason());
                    case Outcome.Unknown maybe -> "\"unknown\",\"reason\":" + quoted(maybe.reason());
                };
        return "\"outcome\":" + outcome + ending(gateway);
    }

    private static String ending(Gateway gateway) {
        return gateway == null
                ? ""
                : gateway.endedBy().map(why -> ",\"ended by\":\"" + why + "\"").orElse("");
    }

    private static String quoted(String text) {
        return '"' + text.replaceAll("[\"\\\\\\n]", " ") + '"';
    }
}
