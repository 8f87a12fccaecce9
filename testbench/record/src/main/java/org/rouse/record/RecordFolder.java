package org.rouse.record;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The files of a record. Reading throws {@link BadRecordException}. */
public final class RecordFolder {
    /** The subfolder with the raw parts. Those fetched from other machines may lie in folders below it. */
    public static final String PARTS = "parts";

    private static final String RUN = "run.json";
    private static final String DEVICES = "devices.jsonl";
    private static final String TRANSACTIONS = "transactions.jsonl";
    private static final String ANSWERS = "answers.jsonl";
    private static final String BAGS = "bags.jsonl";
    private static final String ENERGY = "energy.csv";
    private static final String FAULTS = "faults.jsonl";
    private static final String EXTRAS = "extras.jsonl";

    private RecordFolder() {}

    public static boolean isMerged(Path folder) {
        return Files.exists(folder.resolve(RUN));
    }

    /** Reads and merges the raw parts. It writes nothing. */
    public static RunRecord mergeParts(Path folder) {
        RecordMerge merge = new RecordMerge();
        LineParser parser = new LineParser();
        try (Stream<Path> files = Files.walk(folder.resolve(PARTS))) {
            for (Path part : files.filter(file -> file.toString().endsWith(".jsonl"))
                    .sorted()
                    .toList()) {
                merge.add(new LineFile(part, parser).readPart());
            }
        } catch (IOException e) {
            throw unreadable(folder, e);
        }
        return merge.finish();
    }

    /** What the earlier lives of one process recorded of its devices, in time order. */
    public static List<DeviceLine> deviceLines(Path folder, String partName) throws IOException {
        List<DeviceLine> lines = new ArrayList<>();
        for (int life = 1; Files.exists(FileRecorder.path(folder, partName, life)); life++) {
            for (RecordLine line :
                    new LineFile(FileRecorder.path(folder, partName, life), new LineParser()).readPart()) {
                if (line instanceof DeviceLine seen) {
                    lines.add(seen);
                }
            }
        }
        return inOrder(lines, DeviceLine::atUs);
    }

    /** Writes a part that no process recorded. */
    public static void replacePart(Path folder, String name, List<? extends RecordLine> lines) throws IOException {
        LineFile.write(Files.createDirectories(folder.resolve(PARTS)).resolve(name + ".jsonl"), true, lines);
    }

    public static void write(RunRecord record, Path folder) {
        List<RecordLine> extras = new ArrayList<>(List.of(new RecordLine.Clock(0, record.uncertaintyUs())));
        extras.addAll(record.extras());
        Map<String, Energy> totals = new TreeMap<>();
        for (Energy energy : record.energy()) {
            Energy earlier = totals.put(energy.device(), energy);
            if (earlier != null) {
                extras.add(earlier);
            }
        }
        try {
            Files.createDirectories(folder);
            // run.json marks the record as whole, so it goes first and comes back last.
            Files.deleteIfExists(folder.resolve(RUN));
            LineFile.write(folder.resolve(DEVICES), false, record.devices());
            LineFile.write(folder.resolve(TRANSACTIONS), false, record.transactions());
            LineFile.write(folder.resolve(ANSWERS), false, record.answers());
            LineFile.write(folder.resolve(BAGS), false, record.bags());
            LineFile.write(folder.resolve(FAULTS), false, record.faults());
            LineFile.write(folder.resolve(EXTRAS), true, extras);
            EnergyTable.write(folder.resolve(ENERGY), totals.values());
            LineFile.write(folder.resolve(RUN), false, List.of(record.run()));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write the record to " + folder, e);
        }
    }

    /** Reads a merged record. */
    public static RunRecord read(Path folder) {
        try {
            return read(folder, new LineParser());
        } catch (IOException e) {
            throw unreadable(folder, e);
        }
    }

    private static RunRecord read(Path folder, LineParser parser) throws IOException {
        List<RecordLine.Run> runs = new LineFile(folder.resolve(RUN), parser).read(LineKind.RUN, RecordLine.Run.class);
        if (runs.size() != 1) {
            throw new BadRecordException(folder.resolve(RUN) + ": it must hold one line, and has " + runs.size());
        }
        long uncertaintyUs = 0;
        List<Energy> energy = new ArrayList<>();
        List<RecordLine> extras = new ArrayList<>();
        for (RecordLine line : new LineFile(folder.resolve(EXTRAS), parser).read(null, RecordLine.class)) {
            if (line instanceof RecordLine.Clock clock) {
                uncertaintyUs = clock.uncertaintyUs();
            } else if (line instanceof Energy earlier) {
                energy.add(earlier);
            } else {
                extras.add(line);
            }
        }
        energy.addAll(EnergyTable.read(folder.resolve(ENERGY), runs.get(0).endUs()));
        return new RunRecord(
                runs.get(0),
                uncertaintyUs,
                inOrder(
                        new LineFile(folder.resolve(DEVICES), parser).read(LineKind.DEVICE, DeviceLine.class),
                        DeviceLine::atUs),
                inOrder(
                        new LineFile(folder.resolve(TRANSACTIONS), parser).read(LineKind.ATTEMPT, Attempt.class),
                        Attempt::decidedUs),
                new LineFile(folder.resolve(ANSWERS), parser).read(LineKind.ANSWER, ClientAnswer.class),
                new LineFile(folder.resolve(BAGS), parser).read(LineKind.BAG, RecordLine.Bag.class),
                inOrder(energy, Energy::atUs),
                inOrder(
                        new LineFile(folder.resolve(FAULTS), parser).read(LineKind.FAULT, FaultLine.class),
                        FaultLine::atUs),
                extras);
    }

    private static <T> List<T> inOrder(List<T> lines, ToLongFunction<T> timeUs) {
        return lines.stream().sorted(Comparator.comparingLong(timeUs)).toList();
    }

    private static BadRecordException unreadable(Path folder, IOException cause) {
        if (cause instanceof NoSuchFileException missing) {
            return new BadRecordException(
                    missing.getFile() + " is missing; give the folder that `rouse run` or `rouse sim` wrote", cause);
        }
        return new BadRecordException("cannot read the record in " + folder + ": " + cause.getMessage(), cause);
    }
}
