package org.rouse.cli.watching;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.asking.ClusterOptions;
import org.rouse.cli.asking.WhyOption;
import org.rouse.cli.terminal.Exit;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.AlarmWatch;
import org.rouse.client.NoAnswerException;
import org.rouse.client.OpenAlarm;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.client.Status;
import org.rouse.rules.Names;
import org.rouse.site.WrittenDurations;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "alarms",
        description = "List the open alarms, acknowledge or shelve one, or keep a webhook told of them.")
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
            description = "Run until stopped, and POST each alarm as it opens, changes and clears.")
    private @Nullable String url;

    @Option(
            names = "--webhook-headers",
            paramLabel = "FILE",
            description = "Send each line of this file as a header, such as 'Authorization: Bearer TOKEN'.")
    private @Nullable Path headers;

    @Option(
            names = "--route",
            paramLabel = "NAME",
            split = ",",
            description =
                    "Only the alarms that alarms.csv routes or has escalated here. The others' route is 'default'.")
    private List<String> routes = new ArrayList<>();

    @Option(
            names = "--shelve",
            paramLabel = "ID",
            description = "Keep an alarm from calling anybody. It needs --for and --why.")
    private @Nullable String toShelve;

    @Option(names = "--for", paramLabel = "TIME", description = "How long to shelve it, such as 8h.")
    private @Nullable String time;

    @Option(names = "--unshelve", paramLabel = "ID", description = "End that early.")
    private @Nullable String toUnshelve;

    @Mixin
    private WhyOption why;

    @Mixin
    private ClusterOptions cluster;

    @Mixin
    private Terminal output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        RouseClient client = why.client(cluster);
        if ((toShelve == null) != (time == null)) {
            throw Exit.badInput("--shelve and --for go together, as in --shelve b01:3 --for 8h --why TEXT");
        }
        Webhook webhook = url == null ? null : webhook(url);
        List<Runnable> orders = orders(client);
        if (!routes.isEmpty() && webhook == null) {
            String strange = strangeRoute(client.status());
            if (!strange.isEmpty()) {
                throw Exit.badInput(strange);
            }
        }
        for (int done = 0; done < orders.size(); done++) {
            try {
                orders.get(done).run();
            } catch (RejectedException refusal) {
                if (done == 0) {
                    throw refusal;
                }
                output.progress(
                        "Only " + done + " of the " + orders.size() + " changes went through: " + refusal.getMessage());
                return Exit.FAILED;
            }
        }
        if (webhook != null) {
            forward(cluster.serviceClient().withPatience(CLUSTER_PATIENCE), webhook);
        }
        Status status = client.status();
        AlarmListing listing = AlarmListing.of(
                new AlarmWatch()
                        .read(status).values().stream().filter(this::isRouted).toList(),
                status);
        output.result(listing, listing::text);
        return orders.isEmpty() ? StatusCommand.exitCode(status) : Exit.FINE;
    }

    /** All are read before any is sent, so that bad input changes nothing. */
    private List<Runnable> orders(RouseClient client) {
        List<Runnable> orders = new ArrayList<>();
        if (id != null) {
            orders.add(order(id, client::acknowledge));
        }
        if (toShelve != null && time != null) {
            Duration length = WrittenDurations.ofOption(time);
            orders.add(order(toShelve, (building, number) -> client.shelve(building, number, length)));
        }
        if (toUnshelve != null) {
            orders.add(order(toUnshelve, client::unshelve));
        }
        return orders;
    }

    private static Runnable order(String alarm, BiConsumer<String, String> change) {
        String building = building(alarm);
        return () -> change.accept(building, number(alarm));
    }

    private Webhook webhook(String receiver) throws IOException {
        List<String> lines = headers == null
                ? List.of()
                : new String(Files.readAllBytes(headers), UTF_8).lines().toList();
        return new Webhook(new WebhookReceiver(receiver, lines, WEBHOOK_PATIENCE), this::isRouted);
    }

    private boolean isRouted(OpenAlarm alarm) {
        return routes.isEmpty() || routes.stream().anyMatch(alarm::takes);
    }

    /** A misspelt route would get no alarm. Empty if all are known, or if a building has not named its routes. */
    private String strangeRoute(Status status) {
        Set<String> known = new TreeSet<>();
        status.buildings().forEach(building -> known.addAll(building.routes()));
        return known.isEmpty()
                        || status.buildings().stream()
                                .anyMatch(building -> building.routes().isEmpty())
                ? ""
                : routes.stream()
                        .filter(route -> !known.contains(route.toLowerCase(Locale.ROOT)))
                        .map(route -> "no alarm takes the route " + Names.quoted(route) + "; the site has "
                                + String.join(", ", known))
                        .findFirst()
                        .orElse("");
    }

    private static String building(String alarm) {
        if (!alarm.contains(":")) {
            throw Exit.badInput(
                    "an alarm's id is its building and number, such as b01:3 or b01:c3, as 'rouse alarms' shows it");
        }
        return alarm.substring(0, alarm.lastIndexOf(':'));
    }

    private static String number(String alarm) {
        return alarm.substring(alarm.lastIndexOf(':') + 1);
    }

    /** A post may hang, so the alarms are looked at by another thread. */
    private void forward(RouseClient client, Webhook webhook) throws InterruptedException {
        AlarmWatch watch = new AlarmWatch();
        Semaphore urgent = new Semaphore(0);
        // Whichever ends first has failed, and ends the command.
        ExecutorService threads = Executors.newFixedThreadPool(2);
        CompletionService<Void> jobs = new ExecutorCompletionService<>(threads);
        var unusedLooks = jobs.submit(() -> repeat(() -> look(client, watch, webhook, urgent), new Semaphore(0)));
        var unusedPosts = jobs.submit(() -> repeat(() -> post(webhook), urgent));
        try {
            jobs.take().get();
        } catch (ExecutionException failed) {
            throw new IllegalStateException(failed.getCause());
        } finally {
            threads.shutdownNow();
        }
    }

    private static String post(Webhook webhook) throws InterruptedException {
        webhook.pauseAsAsked();
        try {
            webhook.post();
            return "";
        } catch (IOException failure) {
            return String.valueOf(failure.getMessage());
        }
    }

    /** Once a second, and at once for each permit. */
    private Void repeat(Callable<String> step, Semaphore sooner) throws Exception {
        String trouble = "";
        while (true) {
            String now = step.call();
            if (!now.isEmpty() && !now.equals(trouble)) {
                output.progress("Trying again each second: " + now);
            }
            trouble = now;
            var unused = sooner.tryAcquire(LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
        }
    }

    /** Says what went wrong, if anything. A revoked token blinds it as much as a dead cluster does. */
    private String look(RouseClient client, AlarmWatch watch, Webhook webhook, Semaphore urgent) {
        Instant asked = Instant.now();
        // The client looks at its patience only between tries, and a frozen coordinator makes each of those long.
        CompletableFuture<Boolean> isAnswered = new CompletableFuture<>();
        var unused = isAnswered
                .completeOnTimeout(false, CLUSTER_PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                .thenAccept(inTime -> {
                    if (!inTime) {
                        webhook.sawNothing("the alarms cannot be read: no coordinator answered", asked);
                        urgent.release();
                    }
                });
        try {
            Status status = client.status(() -> isAnswered.complete(true));
            webhook.saw(watch.read(status));
            return strangeRoute(status);
        } catch (NoAnswerException | RejectedException failure) {
            String why = "the alarms cannot be read: " + failure.getMessage();
            webhook.sawNothing(why, asked);
            return why;
        } finally {
            isAnswered.complete(true);
        }
    }
}
