package org.rouse.record;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVPrinter;
import org.apache.commons.csv.CSVRecord;

/** energy.csv: each device's totals. */
final class EnergyTable {
    private static final CSVFormat WRITTEN = CSVFormat.DEFAULT
            .builder()
            .setHeader(
                    "device",
                    "extra_awake_ms",
                    "extra_uc",
                    "allowance_uc_a_day",
                    "wake_calls",
                    "frames_sent",
                    "nv_writes",
                    "unavoidable_uc",
                    "nv_bytes",
                    "earlier_uc",
                    "nv_erases")
            .setRecordSeparator('\n')
            .get();
    private static final CSVFormat READ =
            CSVFormat.DEFAULT.builder().setHeader().setSkipHeaderRecord(true).get();

    private EnergyTable() {}

    static void write(Path path, Collection<Energy> totals) throws IOException {
        try (CSVPrinter table = new CSVPrinter(Files.newBufferedWriter(path), WRITTEN)) {
            for (Energy energy : totals) {
                table.printRecord(
                        energy.device(),
                        plain(energy.extraAwakeMs()),
                        plain(energy.extraUc()),
                        plain(energy.allowanceUcADay()),
                        energy.wakeCalls(),
                        energy.framesSent(),
                        energy.nvWrites(),
                        plain(energy.unavoidableUc()),
                        energy.nvBytes(),
                        plain(energy.earlierUc()),
                        energy.nvErases());
            }
        }
    }

    static List<Energy> read(Path path, long endUs) throws IOException {
        List<Energy> totals = new ArrayList<>();
        try (CSVParser table = READ.parse(Files.newBufferedReader(path))) {
            for (CSVRecord row : table) {
                totals.add(new Energy(
                        endUs,
                        row.get("device"),
                        Double.parseDouble(row.get("extra_awake_ms")),
                        Double.parseDouble(row.get("extra_uc")),
                        Double.parseDouble(row.get("allowance_uc_a_day")),
                        Long.parseLong(row.get("wake_calls")),
                        Long.parseLong(row.get("frames_sent")),
                        Long.parseLong(row.get("nv_writes")),
                        Double.parseDouble(row.get("unavoidable_uc")),
                        Long.parseLong(row.get("nv_bytes")),
                        row.isMapped("nv_erases") ? Long.parseLong(row.get("nv_erases")) : 0,
                        row.isMapped("earlier_uc") ? Double.parseDouble(row.get("earlier_uc")) : 0));
            }
        } catch (IllegalArgumentException | UncheckedIOException e) {
            throw new BadRecordException(path + ":" + (totals.size() + 2) + ": " + e.getMessage(), e);
        }
        return totals;
    }

    private static String plain(double number) {
        return BigDecimal.valueOf(number)
                .setScale(3, RoundingMode.HALF_UP)
                .stripTrailingZeros()
                .toPlainString();
    }
}
