package org.rouse.site;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.rules.Owners;
import org.rouse.rules.Priority;
import org.rouse.rules.Rule;

/**
 * Gives each {@code hold} and {@code release} of a site its owner, and finds the releases that would end the wrong hold or
 * none. Without {@code as}, a hold is its rule's. A release is then for its own rule's hold, or else for the only one that
 * the site has on that output at that priority, or else for a client's. A rule that only watches holds nothing,
 * so it has no bearing on the rules that act.
 */
final class HoldOwners {
    private final SiteFindings mistakes;
    private final SiteFindings warnings;
    private final Map<Output, List<Claim>> byOutput = new LinkedHashMap<>();
    private final IdentityHashMap<Line, String> owners = new IdentityHashMap<>();

    private record Output(String device, String point) {
        @Override
        public String toString() {
            return point + " of " + device;
        }
    }

    private record Claim(Line.Put line, String rule, Priority priority, boolean acts, String file, int number) {
        boolean holds() {
            return line.write() == Line.Write.HOLD;
        }

        String holder() {
            return line.owner().isEmpty() ? rule : line.owner();
        }
    }

    HoldOwners(SiteFindings mistakes, SiteFindings warnings) {
        this.mistakes = mistakes;
        this.warnings = warnings;
    }

    /** Notes an expanded line, and gives back a copy of it that no other rule shares. */
    Line line(Line line, Rule rule, String file, int number) {
        String point = RuleCheck.pointNamedBy(line);
        if (!(line instanceof Line.Put written) || !written.claims() || point == null) {
            return line;
        }
        Claim claim =
                new Claim(written.as(written.owner()), rule.name(), rule.priority(), !rule.watchOnly(), file, number);
        String flaw = Names.flaw(claim.holder());
        if (flaw != null && !written.owner().isEmpty()) {
            report(claim, "owner", () -> "the owner " + Names.quoted(claim.holder()) + " " + flaw);
        } else if (claim.holds() && Owners.isClient(claim.holder())) {
            report(claim, "owner", () -> "the owner " + claim.holder() + " is kept for clients; name another with as");
        }
        byOutput.computeIfAbsent(new Output(written.bag(), point), any -> new ArrayList<>())
                .add(claim);
        return claim.line;
    }

    /** The rules, whose every line has been noted, with their owners written out. */
    List<Rule> settle(List<Rule> rules) {
        byOutput.forEach(this::settle);
        return owners.isEmpty() ? rules : rules.stream().map(this::owned).toList();
    }

    private void settle(Output output, List<Claim> claims) {
        Map<Priority, Level> levels = new LinkedHashMap<>();
        Map<Priority, Level> imagined = new LinkedHashMap<>();
        for (Claim claim : claims) {
            imagined.computeIfAbsent(claim.priority, any -> new Level(false)).add(claim);
            levels.computeIfAbsent(claim.priority, any -> new Level(true)).add(claim);
        }
        imagined.values().forEach(level -> level.resolve(output));
        levels.values().forEach(level -> level.resolve(output));
        for (Level level : levels.values()) {
            Claim unreleased = level.unreleased();
            Claim idle = levels.values().stream()
                    .filter(other -> other != level)
                    .flatMap(Level::idleReleases)
                    .findFirst()
                    .orElse(null);
            if (unreleased != null && idle != null) {
                report(
                        idle,
                        "priority",
                        () -> "this release is at the priority " + idle.priority.word()
                                + ", so it cannot end the " + unreleased.priority.word() + " hold of "
                                + unreleased.holder()
                                + " on " + output + ", and nothing else does; give both rules one priority,"
                                + " or write as client if it is for a client's hold");
            }
        }
    }

    /** The holds and releases of one output at one priority: those of the rules that act, or those of the rules that watch. */
    private final class Level {
        private final boolean acts;
        private final List<Claim> holds = new ArrayList<>();
        private final List<Claim> releases = new ArrayList<>();
        private final SortedSet<String> holders = new TreeSet<>();
        private final SortedSet<String> released = new TreeSet<>();

        /** The owners that an {@code as} may name. */
        private final Set<String> known = new HashSet<>();

        Level(boolean acts) {
            this.acts = acts;
        }

        void add(Claim claim) {
            if (claim.acts == acts) {
                (claim.holds() ? holds : releases).add(claim);
            }
            if (claim.holds()) {
                known.add(claim.holder());
                if (claim.acts || !acts) {
                    holders.add(claim.holder());
                }
            }
        }

        /** A stored site may be ambiguous. It keeps the meaning that it had, in which holds have no owner. */
        void resolve(Output output) {
            IdentityHashMap<Line, String> found = new IdentityHashMap<>();
            holds.forEach(hold -> found.put(hold.line, hold.holder()));
            for (Claim release : releases) {
                String owner = ownerOf(release, output);
                if (owner == null) {
                    released.addAll(holders);
                } else {
                    found.put(release.line, owner);
                    released.add(owner);
                }
            }
            if (found.size() == holds.size() + releases.size()) {
                owners.putAll(found);
            }
            if (acts && !releases.isEmpty()) {
                holds.stream()
                        .filter(hold -> hold.line.lasts().isZero() && !released.contains(hold.holder()))
                        .forEach(hold -> warnings.add(
                                hold.file,
                                hold.number,
                                "unreleased",
                                () -> "no rule releases the hold of " + hold.holder() + " on " + output
                                        + ", so only a person can end it"));
            }
        }

        @Nullable
        Claim unreleased() {
            return holds.stream()
                    .filter(hold -> !released.contains(hold.holder()))
                    .findFirst()
                    .orElse(null);
        }

        /** Those that name no owner, where no rule holds. */
        Stream<Claim> idleReleases() {
            return releases.stream()
                    .filter(release -> holds.isEmpty() && release.line.owner().isEmpty());
        }

        private @Nullable String ownerOf(Claim release, Output output) {
            String written = release.line.owner();
            if (holders.contains(release.holder()) || known.contains(written) || Owners.isClient(written)) {
                return release.holder();
            }
            if (written.isEmpty() && holders.size() <= 1) {
                return holders.isEmpty() ? Owners.CLIENT : holders.first();
            }
            String place = output + " at the priority " + release.priority.word();
            report(
                    release,
                    "whose",
                    () -> written.isEmpty()
                            ? "this release could end the hold of " + some(" or of ") + " on " + place
                                    + "; say whose, as in: as " + holders.first()
                            : "no rule holds " + place + " as " + written
                                    + (holders.isEmpty() ? "" : "; it is held as " + some(" and as ")));
            return null;
        }

        private String some(String between) {
            return holders.stream().limit(3).collect(joining(between));
        }
    }

    private void report(Claim claim, String kind, Supplier<String> cause) {
        mistakes.stricter().add(claim.file, claim.number, kind, cause);
    }

    private Rule owned(Rule rule) {
        List<Line> otherwise = rule.otherwise();
        return rule.withLines(rule.when(), owned(rule.actions()), otherwise == null ? null : owned(otherwise));
    }

    private List<Line> owned(List<Line> lines) {
        return lines.stream()
                .map(line ->
                        line instanceof Line.Put put && put.claims() ? put.as(owners.getOrDefault(line, "")) : line)
                .toList();
    }
}
