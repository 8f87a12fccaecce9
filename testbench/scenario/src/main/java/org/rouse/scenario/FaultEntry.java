package org.rouse.scenario;

import static org.rouse.scenario.Fault.Action.CUT;
import static org.rouse.scenario.Fault.Action.ISOLATE;
import static org.rouse.scenario.Fault.Action.JAM;
import static org.rouse.scenario.Fault.Action.KILL;
import static org.rouse.scenario.Fault.Action.OVERRIDE;
import static org.rouse.scenario.Fault.Action.PAUSE;
import static org.rouse.scenario.Fault.Action.ROLLBACK;
import static org.rouse.scenario.Fault.Action.SLOW;
import static org.rouse.scenario.Fault.Action.SLOW_DISK;
import static org.rouse.scenario.Fault.Action.WIPE;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;
import org.rouse.rules.Rule;
import org.rouse.site.BadCell;
import org.rouse.site.Place;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteGateway;
import org.rouse.site.WrittenDurations;

/** Reads and writes one item of the {@code faults} list. */
final class FaultEntry {
    private final FileMapping fields;
    private final @Nullable Site site;
    private final int coordinators;
    private final List<Place> places;

    FaultEntry(FileMapping fields, @Nullable Site site, int coordinators, List<Place> places) {
        this.places = places;
        this.fields = fields;
        this.site = site;
        this.coordinators = coordinators;
    }

    @Nullable
    Fault read() {
        fields.allowOnly(List.of("at", "when", "after", "do", "target", "for"));
        Fault.Trigger trigger = trigger();
        Fault.Target target = fields.required("target", this::target);
        List<Fault.Action> allowed = target == null ? List.of(Fault.Action.values()) : actionsOn(target);
        Fault.Action action = fields.required("do", text -> action(text, allowed));
        Duration lasts = fields.has("for") ? fields.required("for", WrittenDurations::ofField) : null;
        return trigger == null || target == null || action == null ? null : new Fault(trigger, action, target, lasts);
    }

    static String print(Fault fault) {
        String lasts = fault.lasts() == null ? "" : ", for: " + SettingsFile.print(fault.lasts());
        return "{" + print(fault.trigger()) + ", do: " + fault.action() + ", target: \"" + print(fault.target()) + '"'
                + lasts + "}";
    }

    private static String print(Fault.Trigger trigger) {
        if (trigger instanceof Fault.Locked locked) {
            return "when: \"locked " + locked.rule() + "\", after: " + SettingsFile.print(locked.after());
        }
        if (trigger instanceof Fault.Decided decided) {
            return "when: \"decided " + decided.rule() + "\", after: " + SettingsFile.print(decided.after());
        }
        return "at: " + SettingsFile.print(((Fault.At) trigger).time());
    }

    private static String print(Fault.Target target) {
        if (target instanceof Fault.Coordinator coordinator) {
            return "coordinator " + coordinator.number();
        } else if (target instanceof Fault.Leader leader) {
            return "leader " + leader.building();
        } else if (target instanceof Fault.Follower follower) {
            return "follower " + follower.building();
        } else if (target instanceof Fault.Room room) {
            return "room " + name(room.place());
        } else if (target instanceof Fault.WholeSite whole) {
            return "site " + whole.name();
        } else if (target instanceof Fault.SiteLine line) {
            return "line " + line.name();
        } else if (target instanceof Fault.Gateway gateway) {
            return "gateway " + gateway.name();
        } else if (target instanceof Fault.Devices devices) {
            return "device " + devices.glob();
        }
        return "coordinators";
    }

    private Fault.@Nullable Trigger trigger() {
        if (fields.has("at") == fields.has("when")) {
            fields.complain("a fault needs either at or when, and not both");
            return null;
        }
        if (fields.has("at")) {
            if (fields.has("after")) {
                fields.complain("after", "goes only with when; remove it");
            }
            return fields.required("at", text -> new Fault.At(WrittenDurations.ofField(text)));
        }
        Duration after = fields.optional("after", WrittenDurations::ofField, Duration.ZERO);
        return fields.required("when", text -> condition(text, after));
    }

    private Fault.Trigger condition(String text, Duration after) {
        String[] words = text.strip().split("\\s+", 2);
        if (words.length != 2 || !List.of("locked", "decided").contains(words[0])) {
            throw new BadCell("is neither `locked RULE` nor `decided RULE`");
        }
        String rule = known(
                "rule", words[1], of -> of.rules().stream().map(Rule::name).toList());
        return words[0].equals("locked") ? new Fault.Locked(rule, after) : new Fault.Decided(rule, after);
    }

    private Fault.Target target(String text) {
        String[] words = text.strip().split("\\s+", 2);
        if (words.length == 1 && words[0].equals("coordinators")) {
            return new Fault.AllCoordinators();
        }
        return switch (words.length == 2 ? words[0] : "") {
            case "coordinator" -> new Fault.Coordinator((int) FileMapping.whole(words[1], 1, coordinators));
            case "leader" -> new Fault.Leader(known("building", words[1], Site::buildings));
            case "follower" -> new Fault.Follower(known("building", words[1], Site::buildings));
            case "gateway" ->
                new Fault.Gateway(known("gateway", words[1], of -> of.gateways().stream()
                        .map(SiteGateway::name)
                        .toList()));
            case "device" -> devices(words[1]);
            case "room" -> room(words[1]);
            case "site" ->
                new Fault.WholeSite(known("site", words[1], any -> places.stream()
                        .map(Place::site)
                        .toList()));
            case "line" ->
                new Fault.SiteLine(known("site, or building that the data centres keep,", words[1], this::lines));
            default ->
                throw new BadCell(
                        "is not one of `coordinator N`, `leader BUILDING`, `follower BUILDING`,"
                                + " `coordinators`, `room NAME`, `room SITE/NAME`, `site NAME`, `line NAME`, `gateway NAME` and `device NAME`");
        };
    }

    private Fault.Room room(String name) {
        List<Place> rooms =
                places.stream().filter(place -> !place.room().isEmpty()).toList();
        return new Fault.Room(rooms.stream()
                .filter(room -> name(room).equals(name))
                .findFirst()
                .orElseThrow(() -> new BadCell("names no room of places"
                        + Names.suggestion(
                                name, rooms.stream().map(FaultEntry::name).toList()))));
    }

    private static String name(Place room) {
        return room.site().isEmpty() ? room.room() : room.site() + "/" + room.room();
    }

    private List<String> lines(Site of) {
        return Stream.concat(
                        places.stream().map(Place::site),
                        of.buildings().stream().map(building -> Wan.lineOf(of, building)))
                .toList();
    }

    private Fault.Devices devices(String glob) {
        if (site != null && Scenario.matching(site, glob).isEmpty()) {
            List<String> names = site.devices().stream().map(SiteDevice::name).toList();
            throw new BadCell("matches no device" + Names.suggestion(glob, names));
        }
        return new Fault.Devices(glob);
    }

    private String known(String kind, String name, Function<Site, Collection<String>> names) {
        if (site != null && !names.apply(site).contains(name)) {
            throw new BadCell("names no " + kind + (kind.startsWith("site") ? " of the scenario" : " of the site")
                    + Names.suggestion(name, names.apply(site)));
        }
        return name;
    }

    private static List<Fault.Action> actionsOn(Fault.Target target) {
        if (target instanceof Fault.SiteLine) {
            return List.of(CUT);
        }
        if (target instanceof Fault.Gateway) {
            return List.of(KILL, PAUSE, ISOLATE, JAM);
        }
        return target instanceof Fault.Devices
                ? List.of(KILL, WIPE, JAM, OVERRIDE, Fault.Action.FAULT, Fault.Action.LOW_BATTERY)
                : List.of(KILL, Fault.Action.STOP, PAUSE, ISOLATE, CUT, SLOW, SLOW_DISK, WIPE, ROLLBACK);
    }

    private static Fault.Action action(String text, List<Fault.Action> allowed) {
        return allowed.stream()
                .filter(action -> action.toString().equals(text))
                .findFirst()
                .orElseThrow(() -> new BadCell("cannot be done to this target; choose from " + allowed));
    }
}
