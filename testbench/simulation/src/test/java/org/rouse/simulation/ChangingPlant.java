package org.rouse.simulation;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.rouse.hardware.DeviceSetup;
import org.rouse.hardware.Flash;
import org.rouse.hardware.MemoryFlash;
import org.rouse.record.FaultLine.Target;
import org.rouse.scenario.Fault.Action;
import org.rouse.scenario.Link;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.wire.CellSecret;
import org.rouse.wire.HardwareId;

/**
 * Fans of two buildings in one cell, and a drive on Modbus, with the edits that an engineer and a fitter make together. Each unit has
 * a label, which is in the record and gives its hardware id, whatever the site calls it.
 */
final class ChangingPlant extends OperatedCampus {
    static final String CELL = "b1/gw";
    static final String DRIVE = "b1/drive";
    static final int WIDE = 1_000_000;
    static final int NARROW = 600_000;

    private static final CellSecret SECRET = new CellSecret(new byte[16]);
    private static final List<String> FIRST = List.of("b1/f1", "b1/f2", "b1/f3", "b2/f4", "b2/f5");

    final FakeDrive drive = new FakeDrive();
    /** The units' labels, by the names of the site that is wanted. */
    final Map<String, String> units = new TreeMap<>(first());

    private final Map<String, Integer> ranges = new HashMap<>();
    private final List<String> shelved = new ArrayList<>();
    private final Map<Long, Flash> boards;
    private final SplittableRandom random;
    private final Automation automation;
    private int driveMax = 60_000;
    private int labels = FIRST.size();

    /** Each fan's outputs, and the site's rules. */
    record Automation(List<String> outputs, String rules) {}

    enum Edit {
        RENAME,
        SWAP,
        MOVE,
        BORROW,
        REPLACE,
        REKEY,
        NARROW,
        REMOVE,
        RETURN,
        REWIRE
    }

    ChangingPlant(SplittableRandom random) {
        this(random, new Automation(List.of("speed"), ""));
    }

    ChangingPlant(SplittableRandom random, Automation automation) {
        this(random, automation, new HashMap<>());
    }

    private ChangingPlant(SplittableRandom random, Automation automation, Map<Long, Flash> boards) {
        super(
                files(automation, first(), Map.of(), 60_000),
                Instant.parse("2027-01-04T12:00:00Z"),
                Map.of(CELL, SECRET),
                id -> boards.computeIfAbsent(id, any -> new MemoryFlash()));
        this.random = random;
        this.automation = automation;
        this.boards = boards;
        SplittableRandom wired = random.split();
        campus.wire((gateway, loop) -> drive.hostAt(gateway, loop, wired.split()));
        campus.startCoordinators();
        pass(3);
        await(campus.apply(files()));
        campus.startGateways();
        campus.fault(Target.DEVICE, DRIVE, Action.KILL, true);
        campus.powerDevicesOn();
        pass(24);
    }

    SiteFiles files() {
        return files(automation, units, ranges, driveMax);
    }

    <T> T anyOf(List<T> things) {
        return things.get(random.nextInt(things.size()));
    }

    void strike(String unit, Action action, boolean begins) {
        campus.cell(CELL).devices().fault(unit, action, begins);
    }

    /** Changes the site that is wanted, and gives what the fitter has to do about it. */
    Runnable make(Edit edit) {
        String name = anyOf(List.copyOf(units.keySet()));
        String unit = requireNonNull(units.get(name));
        String other =
                anyOf(units.keySet().stream().filter(each -> !each.equals(name)).toList());
        String fresh = "/f" + ++labels;
        switch (edit) {
            case RENAME -> units.put(name.substring(0, 2) + fresh, units.remove(name));
            case MOVE -> units.put((name.startsWith("b1") ? "b2" : "b1") + fresh, units.remove(name));
            case SWAP -> units.put(name, units.put(other, unit));
            case BORROW -> {
                if (units.size() > 3) {
                    shelved.add(units.put(other, units.remove(name)));
                }
            }
            case REMOVE -> {
                if (units.size() > 3) {
                    shelved.add(units.remove(name));
                }
            }
            case RETURN -> {
                if (!shelved.isEmpty()) {
                    units.put(anyOf(List.of("b1", "b2")) + fresh, shelved.remove(0));
                }
            }
            case REPLACE, REKEY -> {
                String label = "b1" + fresh;
                units.put(name, label);
                return () -> {
                    strike(unit, Action.KILL, true);
                    if (edit == Edit.REKEY) {
                        boards.put(HardwareId.of(label), boards.get(HardwareId.of(unit)));
                    }
                    campus.cell(CELL).replace(setup(label));
                };
            }
            case NARROW -> {
                ranges.put(unit, NARROW);
                return () -> campus.cell(CELL).devices().reinstall(setup(unit));
            }
            case REWIRE -> driveMax--;
        }
        return () -> {};
    }

    private DeviceSetup setup(String label) {
        return DeviceSetup.of(
                requireNonNull(SiteLoader.load(
                                files(new Automation(automation.outputs, ""), Map.of(label, label), ranges, driveMax))
                        .device(label)),
                new Link(1, 0.1),
                SECRET);
    }

    private static Map<String, String> first() {
        Map<String, String> units = new LinkedHashMap<>();
        FIRST.forEach(name -> units.put(name, name));
        return units;
    }

    private static SiteFiles files(
            Automation automation, Map<String, String> units, Map<String, Integer> ranges, int driveMax) {
        StringBuilder devices =
                new StringBuilder("device,gateway,wake_period_s,on_demand,allowance_ua,hardware_id,modbus_host\n");
        StringBuilder points = new StringBuilder("device,point,role,type,max,initial,register\n");
        devices.append(DRIVE + "," + CELL + ",,,,,drive.example\n");
        points.append(DRIVE + ",speed,actuator,number," + driveMax + ",0,holding 1\n");
        units.forEach((name, unit) -> {
            devices.append("%s,%s,5,yes,1000,%016x,\n".formatted(name, CELL, HardwareId.of(unit)));
            automation.outputs.forEach(point -> points.append(
                    "%s,%s,actuator,number,%d,0,\n".formatted(name, point, ranges.getOrDefault(unit, WIDE))));
        });
        return SiteFiles.of(Map.of(
                "gateways.csv",
                "gateway\n" + CELL + "\n",
                "devices.csv",
                devices.toString(),
                "points.csv",
                points.toString(),
                "rules/a.rules",
                "bag b1/notes\nbag b2/notes\n" + automation.rules));
    }
}
