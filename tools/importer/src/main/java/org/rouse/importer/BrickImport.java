package org.rouse.importer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.eclipse.rdf4j.model.Value;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.importer.SiteDraft.DraftPoint;
import org.rouse.rules.Limits;
import org.rouse.site.BacnetLink;
import org.rouse.site.BacnetType;
import org.rouse.site.UdpAddress;

/** Makes a device of each thing in a Brick model that has points. What a point is follows from its class's name, and from its BACnet object if it names one. */
public final class BrickImport {
    private static final Pattern POINT =
            Pattern.compile("(Point|Sensor|Setpoint|Command|Status|Alarm|Parameter|Limit)\\b");
    private static final Pattern ACTUATOR = Pattern.compile("(Command|Setpoint)\\b");
    private static final Pattern BOOLEAN =
            Pattern.compile("(Alarm|(?<!(Code|Stages|Mode|Speed)_)Status|(Occupancy|Motion|Contact|PIR)_Sensor"
                    + "|(On_Off|Start_Stop|Enable|Disable|Lockout|Reset|Shutdown|Shed)_Command)\\b");

    /** A model seldom comes with Brick's own classes, so the kinds of room and common space are known by their names. */
    private static final Pattern ROOM = Pattern.compile(
            "Room|(room|Laboratory|Office|Hallway|Corridor|Lobby|Lounge|Atrium|Auditorium|Cafeteria|Kitchen|Library|Reception"
                    + "|Workshop|Wardrobe|Shower|Concession|Cubicle|Cold_Box|Hot_Box|Environment_Box|Hospitality_Box|Freezer|Waste_Storage|Materials_Storage"
                    + "|Staircase|Stairwell|Common_Space)\\b");

    private static final Pattern OBJECT =
            Pattern.compile("bacnet://([0-9]{1,7})/([A-Za-z-]+), ?([0-9]{1,7})(/present-value)?");

    private static final Pattern PRESENT_VALUE = Pattern.compile("(?i)(PropertyIdentifier.)?present.?value|85");

    private final BrickModel model;
    private final SiteDraft draft;
    /** By the numbers of their controllers. */
    private final Map<String, BacnetAddress> addresses = new HashMap<>();

    private final Set<Mapping> commanded = new HashSet<>();

    private record Mapping(int device, BacnetType type, int instance) {}

    private BrickImport(BrickModel model, SiteDraft draft) {
        this.model = model;
        this.draft = draft;
    }

    public static void read(Path file, SiteDraft draft) throws IOException {
        new BrickImport(BrickModel.read(file), draft).addAll();
    }

    private void addAll() {
        model.subjects().forEach(this::noteAddress);
        Map<Optional<Value>, List<Value>> byOwner = new LinkedHashMap<>();
        model.subjects().forEach(subject -> {
            List<Value> owners = model.related(subject, "isPointOf").toList();
            if (!owners.isEmpty() || isA(subject, POINT)) {
                byOwner.computeIfAbsent(
                                owners.stream().max(Comparator.comparingInt(model::pointCount)),
                                first -> new ArrayList<>())
                        .add(subject);
            } else if (!subject.isBNode() && model.pointCount(subject) == 0) {
                draft.note(
                        "Made no device of things without points, which appear only in labels",
                        BrickModel.name(subject));
            }
            if (owners.size() > 1) {
                draft.note("Gave points of several things to the one with the most points", BrickModel.name(subject));
            }
        });
        byOwner.getOrDefault(Optional.empty(), List.of())
                .forEach(point -> draft.note(
                        "Put points that belong to nothing in the device 'unassigned'", BrickModel.name(point)));
        byOwner.forEach((owner, points) -> addDevices(
                owner.map(model::ownName).orElse("unassigned"),
                owner.map(this::labels).orElse(Map.of()),
                points));
    }

    /** One for each controller that has some of the points, and one for the points that have none. */
    private void addDevices(String name, Map<String, String> labels, List<Value> points) {
        List<DraftPoint> unmapped = new ArrayList<>();
        Map<Integer, List<DraftPoint>> byController = new TreeMap<>();
        for (Value point : points) {
            Optional<Mapping> mapping = mapping(point);
            mapping.map(each -> byController.computeIfAbsent(each.device, first -> new ArrayList<>()))
                    .orElse(unmapped)
                    .add(row(point, mapping.orElse(null)));
        }
        byController.forEach((device, rows) -> {
            Map<String, String> cells = ControllerRows.cells(name, device, addresses.get(device.toString()), draft);
            cells.putAll(labels);
            draft.addDevice(name, cells, rows, Limits.WIRED_POINTS);
        });
        if (!unmapped.isEmpty()) {
            draft.note(
                    "Wrote as wireless devices, since the model gives no BACnet objects; map the wired ones before you apply the site",
                    name);
            Map<String, String> cells = new LinkedHashMap<>(labels);
            cells.putAll(Map.of("wake_period_s", "5", "on_demand", "yes"));
            draft.addDevice(name, cells, unmapped, Limits.DEVICE_POINTS);
        }
    }

    private Map<String, String> labels(Value thing) {
        Map<String, String> labels = new LinkedHashMap<>();
        labels.put("brick_class", model.label(thing, "type"));
        labels.put("description", model.names(thing, "label", "comment"));
        labels.put("part_of", model.label(thing, "isPartOf"));
        labels.put("location", model.label(thing, "hasLocation", "isLocatedIn", "locatedIn"));
        labels.put("feeds", model.label(thing, "feeds"));
        labels.put("fed_by", model.label(thing, "isFedBy"));
        // A damper is part of a box, which feeds a zone, which has rooms.
        labels.put(
                "rooms",
                model.label(Stream.concat(Stream.of(thing), model.related(thing, "isPartOf"))
                        .flatMap(whole -> model.related(whole, "feeds"))
                        .flatMap(fed -> Stream.concat(Stream.of(fed), model.related(fed, "hasPart")))
                        .filter(place -> isA(place, ROOM))));
        return labels;
    }

    private DraftPoint row(Value point, @Nullable Mapping mapping) {
        String name = BrickModel.name(point);
        Map<String, String> cells = new LinkedHashMap<>();
        cells.put("brick_class", model.names(point, "type"));
        cells.put("unit", model.names(point, "hasUnit"));
        cells.put("description", model.names(point, "label", "comment"));
        if (mapping == null) {
            draft.note(
                    "Guessed role and type from the class: commands and setpoints are actuators, and alarms, statuses and switches are booleans",
                    name);
            return new DraftPoint(name, isA(point, ACTUATOR), isA(point, BOOLEAN), cells);
        }
        cells.put("bacnet_object", mapping.type + " " + mapping.instance);
        boolean commands = isA(point, ACTUATOR) && !mapping.type.isInput();
        boolean isActuator = commands && commanded.add(mapping);
        if (commands && !isActuator) {
            draft.note("Made sensors of points whose object an earlier point commands", name);
        }
        return new DraftPoint(name, isActuator, mapping.type.isBinary(), cells);
    }

    private Optional<Mapping> mapping(Value point) {
        return model.related(point, "hasExternalReference")
                .flatMap(reference -> {
                    Optional<Value> controller =
                            model.related(reference, "objectOf").findFirst();
                    String identifier = model.names(reference, "object-identifier");
                    String uri = identifier.isEmpty()
                            ? model.names(reference, "BACnetURI")
                            : "bacnet://"
                                    + controller
                                            .map(each -> model.names(each, "device-instance"))
                                            .orElse("") + "/" + identifier;
                    String property = model.names(reference, "read-property");
                    if (!property.isEmpty() && !PRESENT_VALUE.matcher(property).matches()) {
                        uri += "/" + property;
                    }
                    Matcher parts = OBJECT.matcher(uri);
                    Optional<Mapping> mapping = (parts.matches()
                                    ? BacnetType.named(parts.group(2))
                                    : Optional.<BacnetType>empty())
                            .map(type -> new Mapping(
                                    Integer.parseInt(parts.group(1)), type, Integer.parseInt(parts.group(3))))
                            .filter(each -> Math.max(each.device, each.instance) <= BacnetLink.LAST_INSTANCE);
                    if (mapping.isEmpty() && !uri.isEmpty()) {
                        draft.note(
                                "Passed over references to anything but the present value of an analog, binary or multi-state object",
                                uri);
                    }
                    return mapping.stream();
                })
                .findFirst();
    }

    private void noteAddress(Value controller) {
        model.related(controller, "hasPort")
                .flatMap(port -> address(port).stream())
                .forEach(host ->
                        addresses.putIfAbsent(model.names(controller, "device-instance"), BacnetAddress.of(host)));
    }

    private Optional<UdpAddress> address(Value port) {
        String text = model.names(port, "ip-address");
        String ip = !text.matches("\\p{XDigit}{8}")
                ? text
                : IntStream.range(0, 4)
                        .mapToObj(octet -> "" + HexFormat.fromHexDigits(text, 2 * octet, 2 * octet + 2))
                        .collect(Collectors.joining("."));
        String number = model.names(port, "bacnet-ip-udp-port");
        return UdpAddress.parse(number.isEmpty() ? ip : ip + ":" + number);
    }

    private boolean isA(Value thing, Pattern classes) {
        return classes.matcher(model.names(thing, "type")).find();
    }
}
