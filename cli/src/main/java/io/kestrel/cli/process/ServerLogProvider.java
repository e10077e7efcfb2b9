package io.kestrel.cli.process;

import org.slf4j.ILoggerFactory;
import org.slf4j.simple.SimpleServiceProvider;

/** Gives a node or a relay {@link DeferringLogger}s. The launcher names this class in the property {@code slf4j.provider}. */
public final class ServerLogProvider extends SimpleServiceProvider {
    @Override
    public ILoggerFactory getLoggerFactory() {
        ILoggerFactory simple = super.getLoggerFactory();
        return name -> new DeferringLogger(simple.getLogger(name), Termination::logOfOtherThreads);
    }
}
