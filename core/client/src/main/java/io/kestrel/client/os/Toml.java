package io.kestrel.client.os;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlFactory;
import io.kestrel.client.KestrelException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The reading and writing that the cluster file and key files have in common. */
final class Toml {
    private static final TomlFactory FORMAT = new TomlFactory();

    /** In the patterns that start with this, group 1 is a comment or a string, which stays as it is. */
    private static final String VERBATIM_OR = "(#.*|\"(?:[^\"\\\\\\n]++|\\\\.)*+\"|'[^'\\n]*')|";

    /** A byte-order mark, or a space from a web page. */
    private static final Pattern ODD_SPACE = Pattern.compile(VERBATIM_OR + "[\\p{Zs}\\u200B\\uFEFF&&[^ ]]");

    /** The parser drops digits of an integer that has 19, so such a value is read as text. */
    private static final Pattern LONG_INTEGER =
            Pattern.compile(VERBATIM_OR + "(?<=[=\\[,\\s])[+-]?[1-9](?:_?\\d){18}(?![\\w.])");

    private static final Pattern LINE_END = Pattern.compile("(?m)$");
    private static final Pattern VALUE_END = Pattern.compile("[]\"']");

    private Toml() {}

    /** Reads a file, with or without a byte-order mark, and interprets it. Every complaint names the file. */
    static <T> T read(Path file, String ifMissing, Function<JsonNode, T> interpret) {
        JvmFlags.require();
        try (JsonParser parser = FORMAT.createParser(normalized(Files.readString(file)))) {
            return interpret.apply(tree(parser.nextToken(), parser));
        } catch (NoSuchFileException e) {
            throw new KestrelException("There is no " + file + "; " + ifMissing + ".", e);
        } catch (JacksonException e) {
            String where =
                    e.getLocation() == null ? "it" : "line " + e.getLocation().getLineNr();
            throw new KestrelException(
                    file + " is not valid TOML (" + e.getOriginalMessage() + "); correct " + where + ".", e);
        } catch (CharacterCodingException e) {
            throw new KestrelException(file + " is not text in UTF-8; save it in that encoding.", e);
        } catch (IOException e) {
            throw new KestrelException(
                    "Cannot read " + file + "; check that it is a text file in UTF-8 that you may read.", e);
        } catch (KestrelException e) {
            throw new KestrelException("In " + file + ", " + e.getMessage(), e);
        }
    }

    /** As {@link OperatorFile#replace}, unless the text would not read back. */
    static void write(Path file, String text, OperatorFile.Access access) {
        if (parse(text).isEmpty()) {
            throw new KestrelException(file + " would not be valid TOML with those values; correct them.");
        }
        try {
            OperatorFile.replace(file, text.getBytes(StandardCharsets.UTF_8), access);
        } catch (IOException e) {
            throw new KestrelException("Cannot write " + file + "; check its folder's permissions and free space.", e);
        }
    }

    static void allowOnly(JsonNode table, String... names) {
        for (Map.Entry<String, JsonNode> entry : table.properties()) {
            if (!List.of(names).contains(entry.getKey())) {
                throw new KestrelException(
                        "'" + entry.getKey() + "' is unknown here; use only " + String.join(", ", names) + ".");
            }
        }
    }

    /** TOML's integers are signed, so 64-bit identifiers are written as text. */
    static long identifier(JsonNode table, String name) {
        JsonNode value = table.path(name);
        if (!value.isTextual() || !value.asText().matches("\\p{XDigit}{16}")) {
            throw new KestrelException(name + " must be 16 hexadecimal digits in quotes; restore the original line.");
        }
        return HexFormat.fromHexDigitsToLong(value.asText());
    }

    static String quote(long identifier) {
        return quote(HexFormat.of().toHexDigits(identifier));
    }

    static String quote(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }

    static String array(List<String> texts) {
        return texts.stream().map(Toml::quote).collect(Collectors.joining(", ", "[", "]"));
    }

    /** The items, if that is an array of strings and nothing more. */
    static Optional<List<String>> texts(String array) {
        return parse("items = " + array)
                .filter(table -> table.size() == 1)
                .map(table -> table.path("items"))
                .filter(items -> items.isArray() && items.valueStream().allMatch(JsonNode::isTextual))
                .map(items -> items.valueStream().map(JsonNode::asText).toList());
    }

    /**
     * The text with that array as the value of {@code name}, which goes below {@code neighbour} if it is new. Comments elsewhere stay. The
     * parser does not say where a value ends, so each possible end is tried, until the result reads back as intended.
     */
    static Optional<String> withArray(String text, String name, List<String> items, String neighbour) {
        String line = name + " = " + array(items);
        return parse(text).flatMap(table -> {
            boolean isNew = !table.has(name);
            JsonNode intended = table.deepCopy().setAll(parse(line).orElseThrow());
            String newline = text.contains("\r\n") ? "\r\n" : "\n";
            Pattern assignment = Pattern.compile("[\"']?" + (isNew ? neighbour : name) + "[\"']?\\h*=");
            return assignment
                    .matcher(text)
                    .results()
                    .flatMap(start -> (isNew ? LINE_END : VALUE_END)
                            .matcher(text)
                            .region(start.end(), text.length())
                            .results()
                            .map(end ->
                                    (isNew ? text.substring(0, end.end()) + newline : text.substring(0, start.start()))
                                            + line
                                            + text.substring(end.end())))
                    .filter(edited -> parse(edited).filter(intended::equals).isPresent())
                    .findFirst()
                    .map(edited -> table.equals(intended) ? text : edited);
        });
    }

    static Optional<ObjectNode> parse(String text) {
        try (JsonParser parser = FORMAT.createParser(normalized(text))) {
            return Optional.of((ObjectNode) tree(parser.nextToken(), parser));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    /** A mapper would do this too, but making one adds a third of a second to every start. */
    private static JsonNode tree(JsonToken token, JsonParser parser) throws IOException {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        return switch (token) {
            case START_OBJECT -> {
                ObjectNode table = nodes.objectNode();
                for (String name; (name = parser.nextFieldName()) != null; ) {
                    table.set(name, tree(parser.nextToken(), parser));
                }
                yield table;
            }
            case START_ARRAY -> {
                ArrayNode array = nodes.arrayNode();
                for (JsonToken next; (next = parser.nextToken()) != JsonToken.END_ARRAY; ) {
                    array.add(tree(next, parser));
                }
                yield array;
            }
            case VALUE_NUMBER_INT -> nodes.numberNode(parser.getBigIntegerValue());
            case VALUE_TRUE, VALUE_FALSE -> nodes.booleanNode(parser.getBooleanValue());
            case VALUE_NUMBER_FLOAT -> nodes.pojoNode(parser.getText());
            default -> nodes.textNode(parser.getText());
        };
    }

    private static String normalized(String text) {
        String plain = ODD_SPACE.matcher(text).replaceAll(found -> found.group(1) == null ? " " : "$1");
        return LONG_INTEGER
                .matcher(plain)
                .replaceAll(
                        found -> found.group(1) == null ? quote(found.group().replaceAll("[+_]", "")) : "$1");
    }
}
