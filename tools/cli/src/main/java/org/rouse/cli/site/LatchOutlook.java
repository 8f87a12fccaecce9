package org.rouse.cli.site;

import java.net.HttpURLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rouse.cli.asking.ActiveLatches;
import org.rouse.client.Latch;
import org.rouse.client.RejectedException;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.plans.StrandedWork;
import org.rouse.rules.Expression;
import org.rouse.rules.Line;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;
import org.rouse.site.Site;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/**
 * What the latches that stand now mean for the lesser rules of a site, each as a sentence.
 *
 * @param waiting the rules that would not commit until someone else has reset a latch
 * @param resetting those that may reset one
 * @param stranded the latches that keep the site from being applied
 * @param unknown the buildings that did not tell their latches
 */
record LatchOutlook(List<String> waiting, List<String> resetting, List<String> stranded, List<String> unknown) {
    static final LatchOutlook NONE = new LatchOutlook(List.of(), List.of(), List.of(), List.of());

    /** {@code renames} has each device's new name. A coordinator of 0.4.1 has no latches to list. */
    static LatchOutlook of(Site site, Map<String, String> renames, StrandedWork strandedWork, RouseClient client) {
        try {
            return of(site, renames, strandedWork, ActiveLatches.of(client, ""));
        } catch (RejectedException rejected) {
            if (rejected.status() != HttpURLConnection.HTTP_NOT_FOUND) {
                throw rejected;
            }
            return NONE;
        }
    }

    private static LatchOutlook of(
            Site site, Map<String, String> renames, StrandedWork strandedWork, ActiveLatches active) {
        Map<String, List<Latch>> byDevice = active.latches().stream()
                .collect(Collectors.groupingBy(latch -> renames.getOrDefault(latch.device(), latch.device())));
        List<String> waiting = new ArrayList<>();
        List<String> resetting = new ArrayList<>();
        for (Rule rule : byDevice.isEmpty() ? List.<Rule>of() : site.rules()) {
            List<Latch> met = rule.lines().stream()
                    .flatMap(line -> line instanceof Line.Put put
                            ? byDevice.getOrDefault(put.bag(), List.of()).stream()
                                    .filter(latch -> mayUndo(put, latch))
                            : Stream.<Latch>empty())
                    .toList();
            if (met.isEmpty() || rule.priority() == Priority.SAFETY || rule.watchOnly()) {
                continue;
            }
            met.stream()
                    .filter(latch -> latch.rule() == null || !rule.resets(latch.rule()))
                    .findFirst()
                    .ifPresentOrElse(
                            latch -> waiting.add(sentence(rule, latch, renames)),
                            () -> resetting.add(sentence(rule, met.get(0), renames)));
        }
        List<String> stranded = active.latches().stream()
                .flatMap(latch -> Stream.ofNullable(strandedWork.ofLatch(latch.device(), latch.point(), latch.txn())))
                .toList();
        return new LatchOutlook(waiting, resetting, stranded, List.copyOf(active.missing()));
    }

    private static boolean mayUndo(Line.Put put, Latch latch) {
        Tuple latched = Tuple.ofPlain(List.of(latch.point(), latch.value()));
        return put.fields().size() == 2
                && !(put.fields().get(0) instanceof Expression.Literal
                        && !is(put.fields().get(0), latched.get(0)))
                && !is(put.fields().get(1), latched.get(1));
    }

    private static boolean is(Expression field, Value value) {
        return field instanceof Expression.Literal literal && literal.value().equals(value);
    }

    private static String sentence(Rule rule, Latch latch, Map<String, String> renames) {
        return rule.name() + ": " + latch.point() + " of " + renames.getOrDefault(latch.device(), latch.device())
                + ", latched by " + (latch.rule() == null ? "a client" : latch.rule()) + " in " + latch.txn();
    }
}
