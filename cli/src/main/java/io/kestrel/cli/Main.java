package io.kestrel.cli;

import io.kestrel.cli.admin.FormatCommand;
import io.kestrel.cli.admin.InitCommand;
import io.kestrel.cli.admin.KeyCommand;
import io.kestrel.cli.admin.MemberCommand;
import io.kestrel.cli.admin.RaiseVersionCommand;
import io.kestrel.cli.admin.StepDownCommand;
import io.kestrel.cli.doctor.DoctorCommand;
import io.kestrel.cli.history.BackupCommand;
import io.kestrel.cli.history.ClaimStoreCommand;
import io.kestrel.cli.history.ExpireCommand;
import io.kestrel.cli.history.LeaveStoreCommand;
import io.kestrel.cli.history.RestoreCommand;
import io.kestrel.cli.history.SealCommand;
import io.kestrel.cli.history.VerifyCommand;
import io.kestrel.cli.messages.PubCommand;
import io.kestrel.cli.messages.SubCommand;
import io.kestrel.cli.monitor.ClientsCommand;
import io.kestrel.cli.monitor.ReadersCommand;
import io.kestrel.cli.monitor.StatusCommand;
import io.kestrel.cli.monitor.TopCommand;
import io.kestrel.cli.process.Converters;
import io.kestrel.cli.process.Errors;
import io.kestrel.cli.process.FixedLocale;
import io.kestrel.cli.process.Termination;
import io.kestrel.cli.process.TestTools;
import io.kestrel.cli.serve.HeadStart;
import io.kestrel.cli.serve.NodeCommand;
import io.kestrel.cli.serve.RelayCommand;
import io.kestrel.cli.trial.BenchCommand;
import io.kestrel.cli.trial.BenchReadersCommand;
import io.kestrel.cli.trial.ChaosCommand;
import io.kestrel.cli.trial.DemoCommand;
import io.kestrel.cli.trial.DevCommand;
import io.kestrel.cli.trial.SimCommand;
import io.kestrel.client.KestrelException;
import io.kestrel.client.os.Endpoint;
import io.kestrel.client.os.Quantities;
import io.kestrel.log.From;
import io.kestrel.moldudp64.Subnet;
import io.kestrel.server.audit.Head;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point behind {@code ./kestrel}. A verb reports failure by throwing a {@link KestrelException}. */
@Command(
        name = "kestrel",
        description = "A sequenced log for an exchange.",
        versionProvider = Version.class,
        footer = {"", "Start with `kestrel dev`. Every verb has a --help of its own."})
public final class Main {
    private static final List<Class<?>> VERBS = List.of(
            DevCommand.class,
            DemoCommand.class,
            InitCommand.class,
            FormatCommand.class,
            ClaimStoreCommand.class,
            LeaveStoreCommand.class,
            NodeCommand.class,
            RelayCommand.class,
            PubCommand.class,
            SubCommand.class,
            StatusCommand.class,
            TopCommand.class,
            ClientsCommand.class,
            ReadersCommand.class,
            MemberCommand.class,
            StepDownCommand.class,
            RaiseVersionCommand.class,
            DoctorCommand.class,
            KeyCommand.class,
            VerifyCommand.class,
            ExpireCommand.class,
            SealCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            BenchCommand.class,
            BenchReadersCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Show the release, and its wire and file versions.")
    boolean version;

    private Main() {}

    public static void main(String[] args) {
        try {
            FixedLocale.apply(args);
        } catch (KestrelException e) {
            Termination.exit(Errors.report(e));
        }
        // By default the JDK keeps an address for 30 s and a failure for 10 s, and a host that returns would wait so
        // long.
        Security.setProperty("networkaddress.cache.ttl", "5");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        if (args.length > 0 && args[0].equals("node")) {
            HeadStart.begin();
        }
        CommandLine line = new CommandLine(new Main());
        verbsFor(args).forEach(line::addSubcommand);
        line.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .registerConverter(Duration.class, Converters.of(text -> Duration.ofNanos(Quantities.durationNs(text))))
                .registerConverter(Endpoint.class, Converters.of(Endpoint::parse))
                .registerConverter(Subnet.class, Converters.of(Subnet::parse))
                .registerConverter(Head.class, Converters.of(Head::parse))
                .registerConverter(From.class, Converters.of(SubCommand::parsePlace))
                .setParameterExceptionHandler((e, _) -> Errors.reportUsage(e))
                .setExecutionExceptionHandler((e, _, _) -> Errors.report(e));
        if (args.length == 0) {
            line.usage(System.err);
        }
        Termination.exit(line.execute(args));
    }

    /** Only the verb that is named, if one is: reading the flags of all would slow every start. */
    private static List<Class<?>> verbsFor(String[] args) {
        Stream<Class<?>> testTools =
                TestTools.ARE_PRESENT ? Stream.of(SimCommand.class, ChaosCommand.class) : Stream.empty();
        List<Class<?>> all = Stream.concat(VERBS.stream(), testTools).toList();
        List<Class<?>> named = all.stream()
                .filter(verb -> args.length > 0
                        && verb.getAnnotation(Command.class).name().equals(args[0]))
                .toList();
        return named.isEmpty() ? all : named;
    }
}
