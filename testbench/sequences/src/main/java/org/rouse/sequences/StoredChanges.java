package org.rouse.sequences;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Decision;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Rule;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** What the rules of one replay did besides moving outputs: their changes to store bags, settings and slots, and their alarms. */
final class StoredChanges {
    private final Site site;
    private final Renaming renaming;
    private final Set<String> loops;
    private final Set<String> integrals;
    private final Map<String, List<Commit>> byRule = new HashMap<>();

    record Commit(long atUs, String changes) {}

    /** Commits that have the same place in two runs, and differ. */
    record Pair(Commit inForce, Commit edited) {}

    StoredChanges(Site site, Renaming renaming) {
        this.site = site;
        this.renaming = renaming;
        List<Rule> all = site.rules().stream().filter(Rule::isLoop).toList();
        loops = all.stream().map(Rule::name).collect(Collectors.toSet());
        integrals = all.stream().map(StoreBag::ofLoop).collect(Collectors.toSet());
    }

    void add(long atUs, Decision commit) {
        String changes = commit.getOpsList().stream()
                .filter(this::isStored)
                .map(op -> (op.getVerb() == Verb.GET ? "get " : "put ") + renaming.devices.known(op.getBag()) + " "
                        + tuple(op))
                .sorted()
                .collect(Collectors.joining("; "));
        byRule.computeIfAbsent(renaming.rules.known(commit.getRule()), any -> new ArrayList<>())
                .add(new Commit(atUs, changes));
    }

    /** Times count only for what is stored, since an output's own course shows when it moves. A loop's turns have no fixed times. */
    Optional<Pair> firstDifference(String rule, StoredChanges edited, long sameMomentUs) {
        List<Commit> ours = byRule.getOrDefault(rule, List.of());
        List<Commit> theirs = edited.byRule.getOrDefault(rule, List.of());
        return IntStream.range(0, Math.min(ours.size(), theirs.size()))
                .mapToObj(at -> new Pair(ours.get(at), theirs.get(at)))
                .filter(pair -> !pair.inForce.changes.equals(pair.edited.changes)
                        || (!pair.inForce.changes.isEmpty()
                                && !loops.contains(rule)
                                && Math.abs(pair.inForce.atUs - pair.edited.atUs) > sameMomentUs))
                .findFirst();
    }

    private boolean isStored(Op op) {
        SiteDevice device = site.device(op.getBag());
        return (op.getVerb() == Verb.GET || op.getVerb() == Verb.PUT)
                && !integrals.contains(op.getBag())
                && (device == null
                        || requireNonNull(device.point(((Value.Text) tuple(op).get(0)).text()))
                                        .role()
                                == Point.Role.SLOT);
    }

    private static Tuple tuple(Op op) {
        return Protos.entry(op.getEntry()).tuple();
    }
}
