package org.rouse.coordinator.mending;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.rouse.coordinator.MistakeException;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.StorePage;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Names;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Whether a backup is whole and fits its own site. It throws {@link MistakeException} if not. */
final class BackupCheck {
    /** The site's files and every building's image. */
    static final int MOST_REST_BYTES = 256 << 20;
    /** A building's image travels as one message, and is logged as one entry. */
    private static final int MOST_IMAGE_BYTES = 64 << 20;

    private static final int MOST_COUNT = 1 << 19;

    private final Map<String, Integer> pagesByBuilding = new HashMap<>();
    private final Map<String, LongStream.Builder> idsByBag = new HashMap<>();

    void add(StorePage page) {
        require(
                pagesByBuilding.merge(page.getBuilding(), 1, Integer::sum) == page.getNumber() + 1,
                "its pages are out of order");
        try {
            for (StorePage.Bag bag : page.getBagsList()) {
                require(Names.building(bag.getName()).equals(page.getBuilding()), "a bag is in the wrong building");
                note(bag.getName(), bag.getEntriesList());
            }
        } catch (IllegalArgumentException wrong) {
            throw unusable(String.valueOf(wrong.getMessage()));
        }
    }

    void finish(Backup backup) {
        require(
                backup.getSerializedSize() <= MOST_REST_BYTES,
                "its site and devices take over " + (MOST_REST_BYTES >> 20) + " MiB");
        try {
            Site site = SiteLoader.loadStored(SiteFiles.of(backup.getFilesMap()));
            require(
                    backup.getBuildingsList().stream()
                            .map(BuildingImage::getBuilding)
                            .toList()
                            .equals(List.copyOf(site.buildings())),
                    "its buildings are not those of its site, which may have been changing");
            backup.getBuildingsList().forEach(image -> check(image, site));
            require(
                    Stream.concat(
                                    site.bags().stream().map(StoreBag::name),
                                    site.devices().stream().map(SiteDevice::name))
                            .collect(Collectors.toSet())
                            .equals(idsByBag.keySet()),
                    "its bags are not those of its site, which may have been changing");
            require(pagesByBuilding.size() == backup.getBuildingsCount(), "it has pages of another building");
            idsByBag.forEach(BackupCheck::checkIds);
        } catch (IllegalArgumentException wrong) {
            throw unusable(String.valueOf(wrong.getMessage()));
        }
    }

    private void check(BuildingImage image, Site site) {
        require(
                image.getSerializedSize() <= MOST_IMAGE_BYTES,
                "the devices of " + image.getBuilding() + " hold more than " + (MOST_IMAGE_BYTES >> 20) + " MiB");
        require(
                pagesByBuilding.getOrDefault(image.getBuilding(), -1) == image.getPages(),
                "it lacks pages of " + image.getBuilding());
        for (BuildingImage.Device unit : image.getDevicesList()) {
            String name = unit.getUnit().getDevice();
            note(name, unit.getEntriesList());
            SiteDevice device = site.device(name);
            if (device == null) {
                throw unusable(name + " is not a device of its site");
            }
            for (int count : List.of(
                    unit.getIncarnation(),
                    unit.getUnit().getAddress(),
                    unit.getUnit().getReplacements())) {
                require(count >= 0 && count < MOST_COUNT, "a number of " + name + " is out of range");
            }
            unit.getEntriesList().forEach(entry -> checkPoint(device, entry));
            for (Op hold : unit.getHoldsList()) {
                require(hold.getBag().equals(name) && hold.getVerb() == Verb.HOLD, name + " has a stray hold");
                checkPoint(device, hold.getEntry());
            }
        }
        require(
                image.getOversight().getEpoch() >= 0 && image.getOversight().getEpoch() < Integer.MAX_VALUE,
                "an epoch is out of range");
        image.getFiredList()
                .forEach(fired -> fired.getSignature().getFieldsList().forEach(Protos::value));
    }

    private void note(String bag, List<EntryData> entries) {
        LongStream.Builder ids = idsByBag.computeIfAbsent(bag, name -> LongStream.builder());
        entries.forEach(entry -> ids.add(Protos.entry(entry).id()));
    }

    private static void checkIds(String bag, LongStream.Builder ids) {
        long[] sorted = ids.build().sorted().toArray();
        for (int index = 1; index < sorted.length; index++) {
            if (sorted[index - 1] == sorted[index]) {
                throw unusable(bag + " has two tuples with one id");
            }
        }
    }

    private static void checkPoint(SiteDevice device, EntryData entry) {
        Tuple tuple = Protos.tuple(entry.getTuple());
        require(
                tuple.size() == 2
                        && device.points().stream()
                                .map(Point::name)
                                .map(Value::of)
                                .anyMatch(tuple.get(0)::equals),
                device.name() + " has a tuple of no point");
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw unusable(otherwise);
        }
    }

    private static MistakeException unusable(String why) {
        return new MistakeException("the backup is of no use: " + why);
    }
}
