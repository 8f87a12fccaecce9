package org.rouse.scenario;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rouse.site.BadCell;
import org.rouse.site.Mistake;
import org.rouse.site.Place;
import org.rouse.site.Site;
import org.rouse.site.WrittenDurations;

/** Reads and writes scenario.yaml. */
final class SettingsFile {
    static final String NAME = "scenario.yaml";
    private static final int MOST_COORDINATORS = 1_000;
    private static final List<String> KEYS = List.of(
            "seed",
            "warmup",
            "duration",
            "coordinators",
            "replicas",
            "start",
            "radio",
            "hidden",
            "burst",
            "wake_call",
            "duplicate",
            "reorder",
            "wire_delay",
            "wire_loss",
            "line_delay",
            "places",
            "faults");

    private SettingsFile() {}

    /** {@code site} is null if it has mistakes of its own; names are then not checked. */
    static @Nullable Settings parse(String text, @Nullable Site site, Consumer<Mistake> mistakes) throws IOException {
        try (JsonParser parser = new YAMLFactory().createParser(text)) {
            parser.nextToken();
            return read(new FileMapping(parser, NAME, 0, mistakes), site);
        } catch (JsonProcessingException e) {
            long line = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
            String cause = e.getOriginalMessage().strip().replaceAll("\\s+", " ");
            mistakes.accept(new Mistake(NAME, line, "this is not YAML: " + cause));
            return null;
        }
    }

    static String print(Settings settings) {
        Settings.Radio radio = settings.radio();
        List<String> lines = new ArrayList<>(List.of(
                "seed: " + settings.seed(),
                "warmup: " + print(settings.warmup()),
                "duration: " + print(settings.duration()),
                "coordinators: " + settings.coordinators(),
                "replicas: " + settings.replicas(),
                "start: " + settings.start(),
                "burst: " + print(radio.burst()),
                "wake_call: " + print(radio.wakeCall()),
                "duplicate: " + BigDecimal.valueOf(radio.duplicate()).toPlainString(),
                "reorder: " + BigDecimal.valueOf(radio.reorder()).toPlainString()));
        if (radio.access() == Settings.Access.CSMA) {
            lines.add("radio: csma");
            lines.add("hidden: " + BigDecimal.valueOf(radio.hidden()).toPlainString());
        }
        if (!settings.wire().equals(Settings.Wire.PERFECT)) {
            lines.add("wire_delay: " + print(settings.wire().delay()));
            lines.add("wire_loss: " + BigDecimal.valueOf(settings.wire().loss()).toPlainString());
        }
        if (!settings.geography().lineDelay().isZero()) {
            lines.add("line_delay: " + print(settings.geography().lineDelay()));
        }
        lines.addAll(PlaceEntries.print(settings.geography().places()));
        if (!settings.faults().isEmpty()) {
            lines.add("faults:");
            settings.faults().forEach(fault -> lines.add("  - " + FaultEntry.print(fault)));
        }
        return String.join("\n", lines) + "\n";
    }

    static String print(Duration duration) {
        long us = FileMapping.toMicros(duration);
        return us % 1_000_000 == 0 ? us / 1_000_000 + "s" : ScenarioTables.millis(us) + "ms";
    }

    private static @Nullable Settings read(FileMapping fields, @Nullable Site site) {
        fields.allowOnly(KEYS);
        long seed = fields.optional("seed", text -> FileMapping.whole(text, Long.MIN_VALUE, Long.MAX_VALUE), 1L);
        Duration warmup = fields.optional("warmup", WrittenDurations::ofField, Duration.ZERO);
        Duration duration = fields.required("duration", WrittenDurations::ofField);
        if (duration != null && duration.compareTo(warmup) < 0) {
            fields.complain("duration", "is shorter than the warm-up, which it includes");
        }
        int replicas = fields.optional("replicas", SettingsFile::replicas, 3);
        List<Place> places = PlaceEntries.read(fields, site, MOST_COORDINATORS);
        int coordinators = fields.optional(
                "coordinators",
                text -> (int) FileMapping.whole(text, 3, MOST_COORDINATORS),
                places.isEmpty() ? replicas : places.size());
        if (!places.isEmpty() && coordinators != places.size()) {
            fields.complain("coordinators", "differs from the " + places.size() + " of places; leave it out");
        }
        Settings.Geography geography =
                new Settings.Geography(places, fields.optional("line_delay", WrittenDurations::ofField, Duration.ZERO));
        if (coordinators < replicas) {
            fields.complain("replicas", "is more than the " + coordinators + " coordinators; add coordinators");
        }
        ZoneId zone = site == null ? ZoneOffset.UTC : site.timeZone();
        Instant start = fields.optional("start", text -> instant(text, zone), Settings.DEFAULT_START);
        Settings.Radio radio = new Settings.Radio(
                fields.optional("burst", WrittenDurations::ofField, Duration.ZERO),
                fields.optional("wake_call", WrittenDurations::ofField, Settings.Radio.DEFAULT.wakeCall()),
                fields.optional("duplicate", SettingsFile::share, 0.0),
                fields.optional("reorder", SettingsFile::share, 0.0),
                fields.optional("radio", SettingsFile::access, Settings.Access.QUEUE),
                fields.optional("hidden", SettingsFile::share, 0.0));
        if (radio.hidden() > 0 && radio.access() != Settings.Access.CSMA) {
            fields.complain("hidden", "has a meaning only where frames can collide; add radio: csma");
        }
        Settings.Wire wire = new Settings.Wire(
                fields.optional("wire_delay", WrittenDurations::ofField, Duration.ZERO),
                fields.optional("wire_loss", SettingsFile::share, 0.0));
        List<Fault> faults = new ArrayList<>();
        for (FileMapping entry : fields.items("faults")) {
            Fault fault = new FaultEntry(entry, site, coordinators, places).read();
            if (fault != null) {
                faults.add(fault);
            }
        }
        return duration == null
                ? null
                : new Settings(seed, warmup, duration, coordinators, replicas, start, radio, wire, geography, faults);
    }

    private static int replicas(String text) {
        if (!text.equals("3") && !text.equals("5")) {
            throw new BadCell("is neither 3 nor 5");
        }
        return Integer.parseInt(text);
    }

    private static Settings.Access access(String text) {
        return switch (text) {
            case "queue" -> Settings.Access.QUEUE;
            case "csma" -> Settings.Access.CSMA;
            default -> throw new BadCell("is neither queue nor csma");
        };
    }

    private static double share(String text) {
        double share = FileMapping.number(text).doubleValue();
        if (share < 0 || share > 1) {
            throw new BadCell("is not a share from 0 to 1");
        }
        return share;
    }

    /** Without an offset it is the site's local time. */
    private static Instant instant(String text, ZoneId zone) {
        String iso = text.matches("\\d{4}-\\d\\d-\\d\\d") ? text + "T00:00" : text.replaceFirst(" ", "T");
        try {
            if (iso.matches("\\d{4}-.*T.*[-+Z].*")) {
                return OffsetDateTime.parse(iso.replace(" ", "")).toInstant();
            }
            return LocalDateTime.parse(iso).atZone(zone).toInstant();
        } catch (DateTimeParseException e) {
            throw new BadCell("is not a date and time such as 2026-01-05T09:00:00");
        }
    }
}
