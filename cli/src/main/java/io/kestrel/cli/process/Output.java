package io.kestrel.cli.process;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine.Option;

/** The mixin for {@code --json}. */
public final class Output {
    @Option(names = "--json", description = "Print JSON instead of text.")
    public boolean json;

    public static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** Prints a result in whichever form was asked for. */
    public void print(String text, ObjectNode fields) {
        System.out.println(json ? fields.toString() : text);
    }
}
