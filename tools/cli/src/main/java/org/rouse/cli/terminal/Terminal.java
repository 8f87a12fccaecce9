package org.rouse.cli.terminal;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where every command writes: results on standard output, as text or JSON, and progress on standard error. */
@SuppressWarnings("NullAway.Init")
public final class Terminal {
    private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\n\\t]]");

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    // Gives output that a program can parse. It is off because people read the default; turn it on in scripts. It
    // changes only the output, so no gain was measured. Its escaping is in
    // journal/mended-bugs/interfaces/small-false-answers.md.
    @Option(names = "--json", description = "Print the result as JSON.", order = 1_000)
    private boolean json;

    public boolean isJson() {
        return json;
    }

    /** Prints the value, which may be a record, a map or a JSON tree, or else the text. */
    public void result(Object value, Supplier<String> text) {
        command.commandLine().getOut().println(plain(json ? Json.write(value) : text.get()));
    }

    public static String json(Object value) {
        return Json.write(value);
    }

    public void progress(String text) {
        command.commandLine().getErr().println(plain(text));
    }

    /** Whether nobody reads the results any more, as after {@code | head}. */
    public boolean isClosed() {
        return command.commandLine().getOut().checkError();
    }

    public static String count(long count, String noun) {
        return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
    }

    public static void report(CommandLine command, @Nullable String error) {
        report(command, String.valueOf(error), List.of());
    }

    public static void report(CommandLine command, List<String> mistakes) {
        report(command, count(mistakes.size(), "mistake") + "; nothing was changed", mistakes);
    }

    private static void report(CommandLine command, String error, List<String> mistakes) {
        mistakes.forEach(mistake -> command.getErr().println(plain(mistake)));
        command.getErr().println("rouse: " + plain(error));
        if (command.getParseResult() != null
                && command.getParseResult().originalArgs().contains("--json")) {
            command.getOut().println(plain(Json.write(new Problem(error, mistakes))));
        }
    }

    /** Text from a device or another user must not be able to drive the terminal. */
    private static String plain(String text) {
        return CONTROL.matcher(text)
                .replaceAll(
                        found -> String.format("\\\\u%04x", (int) found.group().charAt(0)));
    }

    private record Problem(String error, List<String> mistakes) {}

    /** Loaded only when it is used. */
    private static final class Json {
        private static final ObjectMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
                .build();

        static String write(Object value) {
            try {
                return MAPPER.writeValueAsString(value);
            } catch (JsonProcessingException unwritable) {
                throw new IllegalStateException(unwritable);
            }
        }
    }
}
