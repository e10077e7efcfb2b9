package io.kestrel.cli.process;

import io.kestrel.client.KestrelException;

/** A command line that parses but makes no sense. It ends the program with exit code 2. */
public final class UsageException extends KestrelException {
    private static final long serialVersionUID = 1;

    public UsageException(String message) {
        super(message);
    }
}
