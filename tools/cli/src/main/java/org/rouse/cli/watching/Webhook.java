package org.rouse.cli.watching;

import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rouse.cli.terminal.Terminal;
import org.rouse.client.OpenAlarm;

/**
 * Tells a URL of each alarm as it opens, escalates, is acknowledged or shelved, returns to normal and clears. What the URL has not accepted is sent again at the next look, even
 * if the alarm has cleared by then. One thread may look while another posts.
 *
 * <p>It sees every alarm, and calls only for those of its routes. One that it has told of is followed until it closes, wherever that is routed by then.
 */
final class Webhook {
    private static final int MOST_OWED = 10_000;
    private static final int MOST_IN_A_POST = 100;
    private static final String CLUSTER = "cluster";

    private final WebhookReceiver receiver;
    private final Predicate<OpenAlarm> isRouted;
    private final Map<String, OpenAlarm> owed = new LinkedHashMap<>();
    private Map<String, OpenAlarm> open = Map.of();
    private final Map<String, OpenAlarm> told = new LinkedHashMap<>();
    private int most = MOST_IN_A_POST;

    /** Those whose post of their own has failed. Every other post is for one of them, in turn. */
    private final Set<String> failedAlone = new LinkedHashSet<>();

    /** Whether the latest post was such. */
    private boolean isRepeat;

    /** Those that a post without an answer said had cleared. It may have arrived all the same. */
    private final Set<String> mayThinkCleared = new HashSet<>();

    /** All that such posts had. The receiver may believe either state, so it is told the present one. */
    private final Map<String, OpenAlarm> mayHaveHeard = new LinkedHashMap<>();

    private record News(
            Map<String, OpenAlarm> opened,
            Map<String, OpenAlarm> changed,
            Map<String, OpenAlarm> cleared,
            Set<String> keys,
            boolean isAll) {
        List<OpenAlarm> changedTo(String state) {
            return changed.values().stream()
                    .filter(alarm -> alarm.state().equals(state))
                    .toList();
        }
    }

    Webhook(WebhookReceiver receiver, Predicate<OpenAlarm> isRouted) {
        this.receiver = receiver;
        this.isRouted = isRouted;
    }

    synchronized void saw(Map<String, OpenAlarm> seen) {
        follow(seen);
    }

    /** The cluster could not be asked, which is an alarm too, and clears no other. */
    synchronized void sawNothing(String why, Instant since) {
        Map<String, OpenAlarm> now = new LinkedHashMap<>(open);
        now.putIfAbsent(CLUSTER, new OpenAlarm(null, "", "cluster-down", CLUSTER, why, since.toString(), 1));
        follow(now);
    }

    /** Comes before a post, so that the post has what is news after the pause. */
    void pauseAsAsked() throws InterruptedException {
        receiver.pauseAsAsked();
    }

    /** Posts all that is news, a part at a time. */
    void post() throws IOException {
        for (News news = news(); news != null; news = news.isAll ? null : news()) {
            try {
                receiver.post(Terminal.json(Map.of(
                        "opened",
                        news.opened.values(),
                        "acknowledged",
                        news.changedTo("acknowledged"),
                        "returned",
                        news.changedTo("returned"),
                        "shelved",
                        news.changedTo("shelved"),
                        "cleared",
                        news.cleared.values())));
            } catch (IOException failure) {
                failed(news);
                throw failure;
            }
            accepted(news);
        }
    }

    /** Of the alarms that are untold, open or not, the most urgent go first. Those that have cleared come last. */
    private synchronized @Nullable News news() {
        Map<String, OpenAlarm> untold = new LinkedHashMap<>(open);
        owed.forEach(untold::putIfAbsent);
        Map<String, OpenAlarm> over = new LinkedHashMap<>(told);
        mayHaveHeard.forEach(over::putIfAbsent);
        over.keySet().removeAll(untold.keySet());
        untold.entrySet().removeIf(alarm -> !isNews(alarm.getKey(), alarm.getValue()));
        Set<String> due = untold.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(OpenAlarm.MOST_URGENT_FIRST))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(LinkedHashSet::new));
        due.addAll(over.keySet());
        failedAlone.retainAll(due);
        if (due.isEmpty()) {
            return null;
        }
        isRepeat = !failedAlone.isEmpty() && (!isRepeat || due.size() == failedAlone.size());
        Set<String> chosen = isRepeat
                ? Set.of(failedAlone.iterator().next())
                : due.stream()
                        .filter(key -> !failedAlone.contains(key))
                        .limit(most)
                        .collect(Collectors.toSet());
        untold.keySet().retainAll(chosen);
        over.keySet().retainAll(chosen);
        mayThinkCleared.addAll(over.keySet());
        Map<String, OpenAlarm> changed = new LinkedHashMap<>(untold);
        changed.entrySet().removeIf(alarm -> hasOpened(alarm.getKey(), alarm.getValue()));
        untold.keySet().removeAll(changed.keySet());
        return new News(untold, changed, over, chosen, chosen.size() == due.size());
    }

    /** The post may have been too large or slow for the receiver, or had one alarm that it never takes. Neither may stop the others. */
    private synchronized void failed(News news) {
        List.of(news.opened, news.changed, news.cleared).forEach(mayHaveHeard::putAll);
        if (!isRepeat) {
            most = Math.max(1, news.keys.size() / 2);
        }
        if (news.keys.size() == 1) {
            failedAlone.removeAll(news.keys);
            failedAlone.addAll(news.keys);
        }
    }

    private synchronized void accepted(News news) {
        // Slowly, since each post that is too large costs a second.
        most = Math.min(MOST_IN_A_POST, most + 1 + most / 8);
        if (isRepeat) {
            failedAlone.clear();
        }
        mayThinkCleared.removeAll(news.keys);
        mayHaveHeard.keySet().removeAll(news.keys);
        told.putAll(news.opened);
        told.putAll(news.changed);
        told.keySet().removeAll(news.cleared.keySet());
        owed.entrySet().removeIf(alarm -> !isNews(alarm.getKey(), alarm.getValue()));
    }

    private void follow(Map<String, OpenAlarm> seen) {
        Map<String, OpenAlarm> now = new LinkedHashMap<>(seen);
        now.replaceAll((key, alarm) -> alarm.withIdOr(key));
        open = now;
        now.forEach((key, alarm) -> {
            if (alarm.shelved() != null || !isRouted.test(alarm)) {
                owed.remove(key);
            } else if (isNews(key, alarm) && (owed.size() < MOST_OWED || owed.containsKey(key))) {
                owed.put(key, alarm);
            }
        });
    }

    private boolean isNews(String key, OpenAlarm alarm) {
        OpenAlarm known = told.get(key);
        return hasOpened(key, alarm)
                || mayHaveHeard.containsKey(key)
                || (known != null
                        && !known.state().equals(alarm.state())
                        && !alarm.state().equals("active"));
    }

    /** An alarm that is raised again has a higher count. A forced recovery may give an id to another alarm. */
    private boolean hasOpened(String key, OpenAlarm alarm) {
        OpenAlarm known = told.get(key);
        if (alarm.shelved() != null) {
            return false;
        }
        // A receiver that may take the cause for ended is put right, even if the alarm has left its route.
        if (mayThinkCleared.contains(key)
                || (mayHaveHeard.containsKey(key) && alarm.state().equals("active"))
                || (known != null && alarm.active() && !known.active())) {
            return true;
        }
        if (!isRouted.test(alarm)) {
            return false;
        }
        if (known == null
                || !isRouted.test(known)
                || callsAgain(known, alarm)
                || !known.kind().equals(alarm.kind())
                || (!known.subject().equals(alarm.subject()) && !(known.acknowledged() && alarm.acknowledged()))) {
            return true;
        }
        return !alarm.clearsItself()
                && ((isRaisedAgain(known, alarm) && !(known.acknowledged() && alarm.acknowledged()))
                        || !known.text().equals(alarm.text()));
    }

    private static boolean callsAgain(OpenAlarm known, OpenAlarm alarm) {
        return known.shelved() != null
                || (known.acknowledged() && !alarm.acknowledged())
                || (alarm.escalatedTo() != null
                        && (known.escalatedTo() == null
                                || (!alarm.acknowledged()
                                        && !alarm.escalatedTo().equals(known.escalatedTo()))));
    }

    /** A new reading within one cause raises the count too, and is no news. */
    private static boolean isRaisedAgain(OpenAlarm known, OpenAlarm alarm) {
        return known.count() != alarm.count()
                && (alarm.raisedAt() == null || !alarm.raisedAt().equals(known.raisedAt()));
    }
}
