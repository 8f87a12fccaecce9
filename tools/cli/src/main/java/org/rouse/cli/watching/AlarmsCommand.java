package org.rouse.cli.watching;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Columns;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Output;
import org.rouse.client.AlarmWatch;
import org.rouse.client.NoAnswerException;
import org.rouse.client.OpenAlarm;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "alarms", description = "List the open alarms, acknowledge one, or keep a webhook told of them.")
@SuppressWarnings("NullAway.Init")
public final class AlarmsCommand implements Callable<Integer> {
    private static final long LOOK_EVERY_MS = 1_000;
    private static final Duration CLUSTER_PATIENCE = Duration.ofSeconds(5);
    private static final Duration WEBHOOK_PATIENCE = Duration.ofSeconds(10);

    @Option(
            names = "--acknowledge",
            paramLabel = "ID",
            description = "Acknowledge an alarm, such as b01:3. It stays open, marked, while its cause lasts.")
    private @Nullable String id;

    @Option(
            names = "--webhook",
            paramLabel = "URL",
            description = "Run until stopped, and POST each alarm as it opens, is acknowledged and clears.")
    private @Nullable String url;

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RouseClient client = why.client(cluster);
        if (id != null) {
            int colon = id.lastIndexOf(':');
            if (colon < 0) {
                throw Exit.badInput(
                        "an alarm's id is its building and number, such as b01:3 or b01:c3, as 'rouse alarms' shows it");
            }
            client.acknowledge(id.substring(0, colon), id.substring(colon + 1));
        }
        if (url != null) {
            forward(client.withPatience(CLUSTER_PATIENCE), new Webhook(url, WEBHOOK_PATIENCE));
        }
        List<OpenAlarm> alarms = new AlarmWatch()
                .read(client.status()).values().stream()
                        .sorted(OpenAlarm.MOST_URGENT_FIRST)
                        .toList();
        Columns rows = new Columns("id", "kind", "subject", "since", "");
        alarms.forEach(alarm -> rows.add(
                Objects.requireNonNullElse(alarm.id(), ""),
                alarm.kind(),
                alarm.subject(),
                Objects.requireNonNullElse(alarm.since(), ""),
                alarm.story()));
        output.result(Map.of("alarms", alarms), () -> alarms.isEmpty() ? "No alarm is open." : rows.toString());
        return Exit.FINE;
    }

    /** A post may hang, so the alarms are looked at by another thread. */
    private void forward(RouseClient client, Webhook webhook) throws InterruptedException {
        AlarmWatch watch = new AlarmWatch();
        // Whichever ends first has failed, and ends the command.
        ExecutorService threads = Executors.newFixedThreadPool(2);
        CompletionService<Void> jobs = new ExecutorCompletionService<>(threads);
        var unusedLooks = jobs.submit(() -> repeat(() -> look(client, watch, webhook)));
        var unusedPosts = jobs.submit(() -> repeat(() -> post(webhook)));
        try {
            jobs.take().get();
        } catch (ExecutionException failed) {
            throw new IllegalStateException(failed.getCause());
        } finally {
            threads.shutdownNow();
        }
    }

    private static String post(Webhook webhook) {
        try {
            webhook.post();
            return "";
        } catch (IOException failure) {
            return String.valueOf(failure.getMessage());
        }
    }

    private Void repeat(Callable<String> step) throws Exception {
        for (String trouble = ""; ; Thread.sleep(LOOK_EVERY_MS)) {
            String now = step.call();
            if (!now.isEmpty() && !now.equals(trouble)) {
                output.progress("Trying again each second: " + now);
            }
            trouble = now;
        }
    }

    /** Says what went wrong, if anything. A revoked token blinds it as much as a dead cluster does. */
    private static String look(RouseClient client, AlarmWatch watch, Webhook webhook) {
        Instant asked = Instant.now();
        try {
            webhook.saw(watch.read(client.status()));
            return "";
        } catch (NoAnswerException | RejectedException failure) {
            String why = "the alarms cannot be read: " + failure.getMessage();
            webhook.sawNothing(why, asked);
            return why;
        }
    }
}
