package org.rouse.cli;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.bags.GetCommand;
import org.rouse.cli.bags.HoldsCommand;
import org.rouse.cli.bags.LatchesCommand;
import org.rouse.cli.bags.OutcomeCommand;
import org.rouse.cli.bags.PutCommand;
import org.rouse.cli.bags.RdCommand;
import org.rouse.cli.bags.SetCommand;
import org.rouse.cli.bags.SettingsCommand;
import org.rouse.cli.bags.TxnCommand;
import org.rouse.cli.nodes.BacnetCommand;
import org.rouse.cli.nodes.CertificateCommand;
import org.rouse.cli.nodes.CoordinatorCommand;
import org.rouse.cli.nodes.GatewayCommand;
import org.rouse.cli.nodes.InitCommand;
import org.rouse.cli.nodes.LoginCommand;
import org.rouse.cli.nodes.LogoutCommand;
import org.rouse.cli.nodes.MemberCommand;
import org.rouse.cli.nodes.MqttCommand;
import org.rouse.cli.nodes.TokenCommand;
import org.rouse.cli.nodes.WhoamiCommand;
import org.rouse.cli.recovery.BackupCommand;
import org.rouse.cli.recovery.CompareCommand;
import org.rouse.cli.recovery.HandBackCommand;
import org.rouse.cli.recovery.PauseCommand;
import org.rouse.cli.recovery.ReplaceCommand;
import org.rouse.cli.recovery.RestoreCommand;
import org.rouse.cli.recovery.ResumeCommand;
import org.rouse.cli.recovery.VouchCommand;
import org.rouse.cli.site.ApplyCommand;
import org.rouse.cli.site.CheckCommand;
import org.rouse.cli.site.DisableCommand;
import org.rouse.cli.site.DiscoverCommand;
import org.rouse.cli.site.ImportCommand;
import org.rouse.cli.site.KeysCommand;
import org.rouse.cli.site.OutOfServiceCommand;
import org.rouse.cli.site.OutdatedCluster;
import org.rouse.cli.site.PlanCommand;
import org.rouse.cli.site.RollbackCommand;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.cli.watching.AlarmsCommand;
import org.rouse.cli.watching.AuditCommand;
import org.rouse.cli.watching.BatteriesCommand;
import org.rouse.cli.watching.HistoryCommand;
import org.rouse.cli.watching.LinksCommand;
import org.rouse.cli.watching.PointsCommand;
import org.rouse.cli.watching.SlowCommand;
import org.rouse.cli.watching.StatusCommand;
import org.rouse.cli.watching.TrendCommand;
import org.rouse.cli.watching.WatchCommand;
import org.rouse.cli.watching.WhyCommand;
import org.rouse.cli.watching.ZonesCommand;
import org.rouse.client.NoAnswerException;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.messages.Release;
import org.rouse.rules.Names;
import org.rouse.site.Mistake;
import org.rouse.site.SiteMistakes;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code rouse} command. */
@Command(
        name = "rouse",
        description = "All-or-nothing automation rules over sleepy wireless devices.",
        versionProvider = Main.Version.class,
        mixinStandardHelpOptions = true,
        sortOptions = false,
        usageHelpAutoWidth = true,
        scope = ScopeType.INHERIT)
public final class Main {
    private static final int FILE_TYPE = 0xF000;
    private static final int PIPE = 0x1000;

    private Main() {}

    /**
     * The commands on offer, by name.
     *
     * @param asExit turns a failure that only some of them know into an {@link Exit}, and leaves others as they are
     */
    public record Menu(Map<String, Class<?>> commands, UnaryOperator<Exception> asExit) {
        static final Menu OWN = new Menu(Main.commands(), UnaryOperator.identity());
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"rouse " + Release.CURRENT.name()};
        }
    }

    /** The commands that a site in service uses, in the order of the help. */
    public static Map<String, Class<?>> commands() {
        Map<String, Class<?>> commands = new LinkedHashMap<>();
        commands.put("init", InitCommand.class);
        commands.put("coordinator", CoordinatorCommand.class);
        commands.put("gateway", GatewayCommand.class);
        commands.put("discover", DiscoverCommand.class);
        commands.put("import", ImportCommand.class);
        commands.put("check", CheckCommand.class);
        commands.put("plan", PlanCommand.class);
        commands.put("apply", ApplyCommand.class);
        commands.put("keys", KeysCommand.class);
        commands.put("rollback", RollbackCommand.class);
        commands.put("disable", DisableCommand.class);
        commands.put("out-of-service", OutOfServiceCommand.class);
        commands.put("backup", BackupCommand.class);
        commands.put("restore", RestoreCommand.class);
        commands.put("pause", PauseCommand.class);
        commands.put("compare", CompareCommand.class);
        commands.put("resume", ResumeCommand.class);
        commands.put("replace", ReplaceCommand.class);
        commands.put("hand-back", HandBackCommand.class);
        commands.put("status", StatusCommand.class);
        commands.put("alarms", AlarmsCommand.class);
        commands.put("why", WhyCommand.class);
        commands.put("history", HistoryCommand.class);
        commands.put("settings", SettingsCommand.class);
        commands.put("set", SetCommand.class);
        commands.put("audit", AuditCommand.class);
        commands.put("trend", TrendCommand.class);
        commands.put("holds", HoldsCommand.class);
        commands.put("latches", LatchesCommand.class);
        commands.put("batteries", BatteriesCommand.class);
        commands.put("links", LinksCommand.class);
        commands.put("slow", SlowCommand.class);
        commands.put("zones", ZonesCommand.class);
        commands.put("points", PointsCommand.class);
        commands.put("rd", RdCommand.class);
        commands.put("get", GetCommand.class);
        commands.put("put", PutCommand.class);
        commands.put("txn", TxnCommand.class);
        commands.put("outcome", OutcomeCommand.class);
        commands.put("watch", WatchCommand.class);
        commands.put("mqtt", MqttCommand.class);
        commands.put("bacnet", BacnetCommand.class);
        commands.put("certificate", CertificateCommand.class);
        commands.put("token", TokenCommand.class);
        commands.put("login", LoginCommand.class);
        commands.put("logout", LogoutCommand.class);
        commands.put("whoami", WhoamiCommand.class);
        commands.put("member", MemberCommand.class);
        commands.put("vouch", VouchCommand.class);
        return commands;
    }

    public static void main(String[] arguments) {
        runAndExit(Menu.OWN, arguments);
    }

    public static void runAndExit(Menu menu, String... arguments) {
        // Not through System.out, which would hide that the reader of a pipe has gone.
        PrintWriter out = new PrintWriter(new FileOutputStream(FileDescriptor.out), true, StandardCharsets.UTF_8);
        PrintWriter err = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
        int code = run(menu, out, err, arguments);
        if (out.checkError() && !writesToAPipe()) {
            err.println("rouse: the output is cut short, since it could not be written; is the disk full?"
                    + " Whatever the command changed stays changed");
            code = code == Exit.FINE ? Exit.FAILED : code;
        }
        System.exit(code);
    }

    /** A reader may leave when it has had enough, as {@code head} does. */
    private static boolean writesToAPipe() {
        try {
            return ((Integer) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE) == PIPE;
        } catch (IOException | UnsupportedOperationException unknown) {
            return false;
        }
    }

    static int run(PrintWriter out, PrintWriter err, String... arguments) {
        return run(Menu.OWN, out, err, arguments);
    }

    public static int run(Menu menu, PrintWriter out, PrintWriter err, String... arguments) {
        CommandLine line = new CommandLine(new Main());
        // The JVM puts this for whatever bytes it cannot decode, which would make different keys and texts the same.
        if (Arrays.stream(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
            Terminal.report(
                    line.setErr(err),
                    "an argument is not text in this locale's encoding; write it in UTF-8, and set LC_ALL=C.UTF-8");
            return Exit.BAD_INPUT;
        }
        Map<String, Class<?>> commands = new LinkedHashMap<>(menu.commands());
        commands.put("help", HelpCommand.class);
        String named = arguments.length == 0 ? "help" : arguments[0];
        // Reading a command's options takes reflection, so only the one that is named pays for it.
        boolean all = named.equals("help") || !commands.containsKey(named);
        commands.forEach((name, command) -> {
            if (all || name.equals(named)) {
                line.addSubcommand(name, command);
            }
        });
        return line.setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler((mistake, given) -> explain(mistake, commands.keySet()))
                .setExecutionExceptionHandler(
                        (failure, command, parsed) -> explain(menu.asExit().apply(failure), command))
                .execute(arguments.length == 0 ? new String[] {"help"} : arguments);
    }

    private static int explain(ParameterException mistake, Set<String> commands) {
        CommandLine command = mistake.getCommandLine();
        Terminal.report(command, mistake.getMessage());
        // Among this many commands, picocli's measure of likeness misses even two swapped letters.
        String nearest = command.getParent() == null
                        && mistake instanceof UnmatchedArgumentException unmatched
                        && !unmatched.getUnmatched().isEmpty()
                ? Names.nearest(unmatched.getUnmatched().get(0), commands)
                : null;
        if (nearest != null) {
            command.getErr().println("Did you mean: rouse " + nearest + "?");
        } else {
            UnmatchedArgumentException.printSuggestions(mistake, command.getErr());
        }
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return Exit.BAD_INPUT;
    }

    private static void noteAnOlderCluster(RejectedException refusal, CommandLine command) {
        clientsOf(command.getCommandSpec())
                .flatMap(client -> Stream.ofNullable(OutdatedCluster.noteOn(refusal, client)))
                .findFirst()
                .ifPresent(note -> Terminal.report(command, note));
    }

    private static Stream<RouseClient> clientsOf(CommandSpec options) {
        return options.userObject() instanceof ClusterOptions cluster
                ? Stream.ofNullable(cluster.lastClient())
                : options.mixins().values().stream().flatMap(Main::clientsOf);
    }

    private static int explain(Exception thrown, CommandLine command) throws Exception {
        Exception failure = thrown instanceof UncheckedIOException unchecked ? unchecked.getCause() : thrown;
        if (failure instanceof Exit exit) {
            Terminal.report(command, exit.getMessage());
            return exit.code();
        }
        if (failure instanceof NoAnswerException) {
            Terminal.report(command, failure.getMessage());
            return Exit.FAILED;
        }
        if (failure instanceof SiteMistakes wrong) {
            Terminal.report(
                    command, wrong.mistakes().stream().map(Mistake::toString).toList());
        } else if (failure instanceof RejectedException rejected) {
            if (rejected.mistakes().size() > 1) {
                Terminal.report(command, rejected.mistakes());
            } else {
                Terminal.report(command, rejected.getMessage());
            }
            noteAnOlderCluster(rejected, command);
        } else if (failure instanceof NoSuchFileException missing) {
            Terminal.report(command, "there is no " + missing.getMessage());
        } else if (failure instanceof AccessDeniedException denied) {
            Terminal.report(command, "this user may not use " + denied.getMessage());
        } else if (failure instanceof IOException || failure instanceof IllegalArgumentException) {
            Terminal.report(command, failure.getMessage());
        } else {
            throw thrown;
        }
        return Exit.BAD_INPUT;
    }
}
