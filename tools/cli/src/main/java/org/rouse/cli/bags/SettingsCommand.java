package org.rouse.cli.bags;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.RouseClient;
import org.rouse.client.Rows;
import org.rouse.client.SettingState;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "settings", description = "List the setpoints and schedules.")
@SuppressWarnings("NullAway.Init")
public final class SettingsCommand implements Callable<Integer> {
    private static final int ROWS_A_PAGE = 1_000;

    @Parameters(arity = "0..*", paramLabel = "WORD", description = "Only those that have these in their name or kind.")
    private List<String> words = List.of();

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException {
        RouseClient client = cluster.client();
        List<SettingState> settings = new ArrayList<>();
        Set<String> missing = new TreeSet<>();
        Rows<SettingState> page;
        do {
            page = client.settings(
                    String.join(" ", words),
                    settings.isEmpty() ? "" : settings.get(settings.size() - 1).name(),
                    ROWS_A_PAGE);
            settings.addAll(page.rows());
            missing.addAll(page.missing());
        } while (page.more());
        Columns rows = new Columns("name", "now", "range or hours", "in the site's files");
        settings.forEach(setting -> add(setting, rows));
        output.result(
                Map.of("settings", settings),
                () -> settings.isEmpty() ? "No setpoint or schedule was found." : rows.toString());
        if (!missing.isEmpty()) {
            output.progress("No leader answered for " + String.join(", ", missing) + ".");
        }
        return missing.isEmpty() ? Exit.FINE : Exit.FAILED;
    }

    private static void add(SettingState setting, Columns rows) {
        rows.add(
                setting.name(),
                (text(setting.value()) + " " + text(setting.unit())).strip(),
                requireNonNullElse(setting.hours(), text(setting.min()) + " to " + text(setting.max())),
                text(setting.declared()));
        setting.exceptions()
                .forEach(exception -> rows.add(
                        "",
                        "",
                        "except " + exception.dates() + " " + exception.hours()
                                + (exception.overriddenBy().isEmpty()
                                        ? ""
                                        : " (overridden on " + String.join(", ", exception.overriddenBy()) + ")"),
                        ""));
    }

    private static String text(@Nullable Object value) {
        if (value instanceof Boolean isOn) {
            return isOn ? "on" : "off";
        }
        return value instanceof BigDecimal number ? number.toPlainString() : Objects.toString(value, "");
    }
}
