package org.rouse.coordinator.recovery;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.rouse.coordinator.MistakeException;
import org.rouse.messages.Protos;
import org.rouse.messages.proto.Backup;
import org.rouse.messages.proto.BuildingImage;
import org.rouse.messages.proto.EntryData;
import org.rouse.messages.proto.Op;
import org.rouse.messages.proto.Parcel;
import org.rouse.messages.proto.StorePage;
import org.rouse.messages.proto.Unit;
import org.rouse.messages.proto.Verb;
import org.rouse.rules.Fitness;
import org.rouse.rules.Line;
import org.rouse.rules.Names;
import org.rouse.site.Point;
import org.rouse.site.Site;
import org.rouse.site.SiteDevice;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;
import org.rouse.site.StoreBag;
import org.rouse.tuples.Entry;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Whether a backup is whole and fits its own site. It throws {@link MistakeException} if not. */
final class BackupCheck {
    /** The site's files and every building's image. */
    static final int MOST_REST_BYTES = 256 << 20;
    /** A building's image travels as one message, and is logged as one entry. */
    private static final int MOST_IMAGE_BYTES = 64 << 20;

    private static final int MOST_COUNT = 1 << 19;
    private static final int FIRST_WITH_LABEL_LISTS = 5;

    // Of heap, until the check is over.
    private static final int BYTES_FOR_AN_ID = 24;
    private static final int BYTES_FOR_A_NAME = 300;

    private final Map<String, Integer> pagesByBuilding = new HashMap<>();
    private final Map<String, LongStream.Builder> idsByBag = new HashMap<>();

    private final Map<String, Long> tupleBytesByBuilding = new HashMap<>();
    private final Set<String> keptBags = new HashSet<>();
    private final long heapBytes;
    private long notedBytes;
    private boolean hasStages;

    BackupCheck(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    void add(StorePage page) {
        if (AuditBackups.isAudit(page)) {
            var unused = AuditBackups.records(page);
            return;
        }
        hasStages |= page.getAnswersList().stream()
                .flatMap(answer -> answer.getDecision().getOpsList().stream())
                .anyMatch(op -> op.getStage() > 0);
        if (page.getNumber() == 0) {
            keep(page.getBuilding());
        }
        require(
                pagesByBuilding.merge(page.getBuilding(), 1, Integer::sum) == page.getNumber() + 1,
                "its pages are out of order");
        try {
            page.getParcelsList().forEach(BackupCheck::check);
            for (StorePage.Bag bag : page.getBagsList()) {
                require(Names.building(bag.getName()).equals(page.getBuilding()), "a bag is in the wrong building");
                if (bag.getKept()) {
                    keptBags.add(bag.getName());
                }
                long bytes = note(bag.getName(), bag.getEntriesList());
                requireRoom(tupleBytesByBuilding.merge(page.getBuilding(), bytes, Long::sum) <= heapBytes, heapBytes);
            }
        } catch (IllegalArgumentException wrong) {
            throw unusable(String.valueOf(wrong.getMessage()));
        }
    }

    private static void check(Parcel parcel) {
        require(
                (parcel.getNumber() > 0
                                || (parcel.getNumber() == 0 && parcel.getStage().getNumber() > 0))
                        && parcel.getOpsCount() > 0
                        && parcel.getOpsList().stream()
                                .allMatch(op -> op.getVerb() == Verb.PUT
                                        && Protos.tuple(op.getEntry().getTuple())
                                                        .size()
                                                > 0),
                "a put for another site is malformed");
    }

    /**
     * Gives the backup with files that mean what they meant to its cluster. Label tests have been read otherwise since release 0.4.0, and a site
     * keeps the old reading through an upgrade. So the backup's format says which is likelier, and its bags have the last word.
     */
    Backup finish(Backup backup, int format) {
        require(
                backup.getSerializedSize() <= MOST_REST_BYTES,
                "its site and devices take over " + (MOST_REST_BYTES >> 20) + " MiB");
        checkIds(backup);
        SiteFiles asNow = SiteFiles.of(backup.getFilesMap());
        Backup asBefore =
                backup.toBuilder().putAllFiles(asNow.withOldLabels().files()).build();
        int meaning;
        try {
            meaning = check(backup);
        } catch (MistakeException misfit) {
            return meaningIfItFits(asBefore).map(any -> asBefore).orElseThrow(() -> misfit);
        }
        return format < FIRST_WITH_LABEL_LISTS && meaningIfItFits(asBefore).orElse(meaning) != meaning
                ? asBefore
                : backup;
    }

    /** Whether a rule of its site, or a client whose answer it holds, has used {@code then}. */
    boolean hasStages() {
        return hasStages;
    }

    /** Refuses buildings whose tuples do not fit one of their coordinators together. */
    void checkRoom(ReplicaSpread spread) {
        requireRoom(spread.mostOnOneNode(tupleBytesByBuilding) <= heapBytes, heapBytes);
    }

    private Optional<Integer> meaningIfItFits(Backup backup) {
        try {
            return Optional.of(check(backup));
        } catch (MistakeException misfit) {
            return Optional.empty();
        }
    }

    /** Gives a hash of what the site's rules expand to, since two large sites may not fit the heap. */
    private int check(Backup backup) {
        try {
            Site site = SiteLoader.loadStored(SiteFiles.of(backup.getFilesMap()), heapBytes);
            require(
                    backup.getBuildingsList().stream()
                            .map(BuildingImage::getBuilding)
                            .toList()
                            .equals(List.copyOf(site.buildings())),
                    "its buildings are not those of its site, which may have been changing");
            backup.getBuildingsList().forEach(image -> check(image, site));
            hasStages |= site.rules().stream()
                    .flatMap(rule -> rule.lines().stream())
                    .anyMatch(line -> line instanceof Line.Put put && put.stage() > 0);
            require(
                    declared(Stream.concat(
                                    Stream.concat(site.bags().stream().map(StoreBag::name), keptBags.stream()),
                                    site.devices().stream().map(SiteDevice::name)))
                            .equals(declared(idsByBag.keySet().stream())),
                    "its bags are not those of its site, which may have been changing");
            Set<String> buildings = new HashSet<>(site.buildings());
            for (BuildingImage former : backup.getFormerBuildingsList()) {
                require(
                        buildings.add(former.getBuilding()) && former.getDevicesCount() == 0,
                        "a building that has left is in its site, which may have been changing");
                check(former, site);
            }
            require(pagesByBuilding.size() == buildings.size(), "it has pages of another building");

            for (Unit unit : backup.getDepartedList()) {
                require(
                        unit.getDevice().isEmpty() && unit.getAddress() > 0 && unit.getAddress() < MOST_COUNT,
                        "a unit that has left has a name, or an address out of range");
            }
            return Objects.hash(site.bags(), site.rules(), site.interlocks());
        } catch (IllegalArgumentException wrong) {
            throw unusable(String.valueOf(wrong.getMessage()));
        }
    }

    /** Without the bags that come with rules, since the release that compiled the saved plans may have read the rules differently. */
    private static Set<String> declared(Stream<String> bags) {
        return bags.filter(bag -> !StoreBag.isMadeUp(bag)).collect(Collectors.toSet());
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
        require(
                image.getOversight().getHighestIncarnation() >= 0
                        && image.getOversight().getHighestIncarnation() < MOST_COUNT,
                "an incarnation is out of range");
        require(
                image.getOversight().getRestingList().stream()
                        .allMatch(rest -> rest.getForUs() >= 0 && rest.getForUs() < Long.MAX_VALUE / 4),
                "the time since a firing is out of range");
        checkHealth(image);
        require(
                image.getOversight().getStandingList().stream()
                        .flatMap(device -> device.getCommandsList().stream())
                        .allMatch(command -> Protos.tuple(command).size() == 2),
                image.getBuilding() + " has a last command that is no output's");
        image.getFiredList().forEach(fired -> {
            fired.getSignature().getFieldsList().forEach(Protos::value);
            fired.getOthersList().forEach(Protos::tuple);
        });
    }

    private static void checkHealth(BuildingImage image) {
        LongStream.Builder ids = LongStream.builder();
        for (EntryData data : image.getOversight().getHealthList()) {
            Tuple tuple = Protos.entry(data).tuple();
            require(
                    tuple.size() == 2 && tuple.get(0) instanceof Value.Text && Fitness.of(tuple.get(1)) != null,
                    image.getBuilding() + " has a tuple in its health that is no device's");
            ids.add(data.getId());
        }
        checkIds(Names.health(image.getBuilding()), ids);
    }

    /** Gives the heap that the tuples would take in a shard. */
    private long note(String bag, List<EntryData> entries) {
        if (!idsByBag.containsKey(bag)) {
            keep(bag);
        }
        grow((long) BYTES_FOR_AN_ID * entries.size());
        LongStream.Builder ids = idsByBag.computeIfAbsent(bag, name -> LongStream.builder());
        long bytes = 0;
        for (EntryData data : entries) {
            Entry entry = Protos.entry(data);
            ids.add(entry.id());
            bytes += entry.tuple().heapBytes();
        }
        return bytes;
    }

    private void keep(String name) {
        grow(BYTES_FOR_A_NAME + 2L * name.length());
    }

    private void grow(long bytes) {
        notedBytes += bytes;
        requireRoom(notedBytes <= heapBytes / 4, heapBytes);
    }

    static void requireRoom(boolean fits, long heapBytes) {
        if (!fits) {
            throw new MistakeException("the backup is too large for a coordinator's heap of " + (heapBytes >> 20)
                    + " MiB, or is damaged; nothing was changed. Give the coordinators more heap, and restore again");
        }
    }

    private void checkIds(Backup backup) {
        try {
            backup.getBuildingsList().forEach(image -> image.getDevicesList()
                    .forEach(unit -> note(unit.getUnit().getDevice(), unit.getEntriesList())));
        } catch (IllegalArgumentException wrong) {
            throw unusable(String.valueOf(wrong.getMessage()));
        }
        idsByBag.forEach(BackupCheck::checkIds);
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
