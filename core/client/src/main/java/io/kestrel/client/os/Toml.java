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
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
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

    /** Group 1 is a comment or a string, which stays as it is. The rest is a byte-order mark, or a space from a web page. */
    private static final Pattern ODD_SPACE =
            Pattern.compile("(#.*|\"(?:[^\"\\\\\\n]++|\\\\.)*+\"|'[^'\\n]*')|[\\p{Zs}\\u200B\\uFEFF&&[^ ]]");

    private Toml() {}

    /** Reads a file, with or without a byte-order mark, and interprets it. Every complaint names the file. */
    static <T> T read(Path file, String ifMissing, Function<JsonNode, T> interpret) {
        JvmFlags.require();
        try (JsonParser parser = FORMAT.createParser(withPlainSpaces(Files.readString(file)))) {
            return interpret.apply(tree(parser.nextToken(), parser));
        } catch (NoSuchFileException e) {
            throw new KestrelException("There is no " + file + "; " + ifMissing + ".", e);
        } catch (JacksonException e) {
            String where =
                    e.getLocation() == null ? "it" : "line " + e.getLocation().getLineNr();
            throw new KestrelException(
                    file + " is not valid TOML (" + e.getOriginalMessage() + "); correct " + where + ".", e);
        } catch (IOException e) {
            throw new KestrelException("Cannot read " + file + "; check that it is a text file that you may read.", e);
        } catch (KestrelException e) {
            throw new KestrelException("In " + file + ", " + e.getMessage(), e);
        }
    }

    /** Replaces the file whole and durably. It is never open to more than {@code permissions}, even for a moment. */
    static void write(Path file, String text, String permissions) {
        Path folder = file.toAbsolutePath().getParent();
        try {
            Files.createDirectories(folder);
            Path draft = Files.createTempFile(folder, ".kestrel", ".new");
            try {
                Files.writeString(draft, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
                Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString(permissions));
                Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
            try (FileChannel entries = FileChannel.open(folder)) {
                entries.force(true);
            }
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
        try (JsonParser parser = FORMAT.createParser("items = " + array)) {
            JsonNode table = tree(parser.nextToken(), parser);
            return Optional.of(table.path("items"))
                    .filter(items -> table.size() == 1
                            && items.isArray()
                            && items.valueStream().allMatch(JsonNode::isTextual))
                    .map(items -> items.valueStream().map(JsonNode::asText).toList());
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

    private static String withPlainSpaces(String text) {
        return ODD_SPACE.matcher(text).replaceAll(found -> found.group(1) == null ? " " : "$1");
    }
}
