package org.rouse.importer;

import java.math.BigDecimal;
import java.text.Normalizer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rouse.bacnet.client.ListedController;
import org.rouse.bacnet.client.ListedController.ListedObject;
import org.rouse.bacnet.link.BacnetAddress;
import org.rouse.importer.SiteDraft.DraftPoint;
import org.rouse.rules.Limits;

/** Makes a device of each BACnet controller. No actuator gets an initial value, so applying the site moves nothing. */
public final class ControllerRows {
    static final String OTHER_TYPES = "Left out objects that are not analog, binary or multi-state";

    private ControllerRows() {}

    public static void add(ListedController controller, SiteDraft draft) {
        String name = controller.name().isBlank() ? "controller-" + controller.device() : controller.name();
        controller
                .otherTypes()
                .forEach((type, count) -> draft.note(OTHER_TYPES, count + " of type " + type + " in " + name));
        if (controller.objects().isEmpty()) {
            draft.note("Left out controllers with no object that can be a point", name);
            return;
        }
        List<DraftPoint> points = controller.objects().stream()
                .sorted(Comparator.comparing(ListedObject::type).thenComparingInt(ListedObject::instance))
                .map(object -> point(object, draft))
                .toList();
        draft.addDevice(
                name, cells(name, controller.device(), controller.address(), draft), points, Limits.WIRED_POINTS);
    }

    static Map<String, String> cells(String name, int device, @Nullable BacnetAddress address, SiteDraft draft) {
        Map<String, String> cells = new LinkedHashMap<>();
        cells.put("bacnet_device", Integer.toString(device));
        if (address == null) {
            draft.note(
                    "No address is given, so add a bacnet_host, or start the gateway with --bacnet-broadcast or --bacnet-bbmd",
                    name);
            return cells;
        }
        cells.put("bacnet_host", address.host().toString());
        if (address.isRouted()) {
            cells.put("bacnet_network", Integer.toString(address.behind().network()));
            cells.put("bacnet_mac", address.behind().macText());
        }
        return cells;
    }

    private static DraftPoint point(ListedObject object, SiteDraft draft) {
        String id = object.type() + " " + object.instance();
        String name = object.name().isBlank() ? id : object.name();
        Map<String, String> cells = new LinkedHashMap<>();
        cells.put("bacnet_object", id);
        cells.put("unit", object.unit());
        cells.put("description", object.description());
        cells.put("states", object.states());
        cells.put(
                "object_name",
                SiteDraft.asName(name).equals(Normalizer.normalize(name, Normalizer.Form.NFC)) ? "" : object.name());
        if (hasAUsableRange(object)) {
            cells.put("min", number(object.min()));
            cells.put("max", number(object.max()));
        } else if (!object.type().isBinary()) {
            draft.note("Left out ranges that are empty, or that the point cannot have", name);
        }
        return new DraftPoint(
                name,
                object.commandable() && !object.type().isInput(),
                object.type().isBinary(),
                cells);
    }

    /** Controllers give the ends of a float, or zero twice, for no range. */
    private static boolean hasAUsableRange(ListedObject object) {
        BigDecimal least = object.type().isAnalog() ? new BigDecimal("-1e9") : BigDecimal.ONE;
        List<BigDecimal> ends =
                Stream.of(object.min(), object.max()).filter(Objects::nonNull).toList();
        return !object.type().isBinary()
                && ends.stream()
                        .allMatch(end -> Limits.allows(end)
                                && end.compareTo(least) >= 0
                                && end.compareTo(new BigDecimal("1e9")) <= 0)
                && (ends.size() < 2 || ends.get(0).compareTo(ends.get(1)) < 0);
    }

    /** A site's tables refuse three decimals, which could be thousands. */
    private static String number(@Nullable BigDecimal number) {
        if (number == null) {
            return "";
        }
        BigDecimal plain = number.stripTrailingZeros();
        return plain.toPlainString() + (plain.scale() == 3 ? "0" : "");
    }
}
