package org.rouse.site;

import static org.rouse.site.SiteFiles.SETTINGS;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;

/** Reads site.yaml. */
final class SiteSettings {
    private static final String LABELS = "labels";
    private static final Pattern DAYS_OR_YEARS = Pattern.compile("(?i)([1-9]\\d{0,4}) ?(d|days?|y|years?)");
    private static final int MOST_DAYS = 36_525;
    private static final int LEAST_HISTORY_MIB = 8;
    private static final int MOST_HISTORY_MIB = 65_536;

    private final Map<String, Consumer<String>> readers = new TreeMap<>();
    private final Set<String> labels = new HashSet<>();
    private @Nullable ZoneId timeZone;
    private int auditDays = Retention.USUAL.auditDays();
    private int trendDays = Retention.USUAL.trendDays();
    private int historyDays = Retention.USUAL.historyDays();
    private int historyMib = Retention.USUAL.historyMib();

    SiteSettings(SiteFiles files, SiteFindings mistakes) {
        readers.put("time_zone", value -> timeZone = zone(value));
        readers.put(LABELS, value -> labels.add(Header.letters(value)));
        readers.put("keep_audit", value -> auditDays = days(value));
        readers.put("keep_trends", value -> trendDays = days(value));
        readers.put("keep_history", value -> historyDays = days(value));
        readers.put("history_mib", value -> historyMib = mib(value));
        String text = files.files().get(SETTINGS);
        if (text == null) {
            return;
        }
        try (JsonParser yaml = new YAMLFactory().createParser(text)) {
            yaml.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
            read(yaml, mistakes);
        } catch (JsonProcessingException e) {
            int line = e.getLocation() == null ? 0 : Math.max(0, e.getLocation().getLineNr());
            mistakes.add(SETTINGS, line, "this is not valid YAML: " + Names.quoted(e.getOriginalMessage()));
        } catch (IOException e) {
            mistakes.add(SiteFiles.unreadable(SETTINGS, e));
        }
    }

    /** Null unless one is set. */
    @Nullable
    ZoneId timeZone() {
        return timeZone;
    }

    /** The headings that are declared to be mere labels, by their letters. */
    Set<String> labels() {
        return labels;
    }

    Retention retention() {
        return new Retention(auditDays, trendDays, historyDays, historyMib);
    }

    private void read(JsonParser yaml, SiteFindings mistakes) throws IOException {
        JsonToken first = yaml.nextToken();
        if (first != null && first != JsonToken.START_OBJECT && !yaml.getText().isEmpty()) {
            mistakes.add(SETTINGS, lineOf(yaml), "expected settings such as \"time_zone: Europe/London\"");
            return;
        }
        while (yaml.nextToken() == JsonToken.FIELD_NAME) {
            String key = yaml.currentName();
            int line = lineOf(yaml);
            if (yaml.nextToken() == JsonToken.START_ARRAY && Header.letters(key).equals(LABELS)) {
                readLabels(yaml, mistakes);
                continue;
            }
            String value = yaml.getText();
            yaml.skipChildren();
            try {
                readers.entrySet().stream()
                        .filter(reader -> Header.letters(reader.getKey()).equals(Header.letters(key)))
                        .findFirst()
                        .orElseThrow(() -> new BadCell(
                                "there is no setting " + Names.quoted(key) + Names.suggestion(key, readers.keySet())))
                        .getValue()
                        .accept(value);
            } catch (BadCell bad) {
                mistakes.add(SETTINGS, line, String.valueOf(bad.getMessage()));
            }
        }
    }

    private void readLabels(JsonParser yaml, SiteFindings mistakes) throws IOException {
        for (JsonToken next = yaml.nextToken(); next != null && next != JsonToken.END_ARRAY; next = yaml.nextToken()) {
            if (next.isScalarValue()) {
                labels.add(Header.letters(yaml.getText()));
            } else {
                mistakes.add(SETTINGS, lineOf(yaml), "expected headings, as in \"labels: [Asset no, Maker]\"");
                yaml.skipChildren();
            }
        }
    }

    private static ZoneId zone(String value) {
        try {
            return ZoneId.of(value);
        } catch (DateTimeException e) {
            throw new BadCell(Names.quoted(value) + " is not a time zone such as Europe/London"
                    + Names.suggestion(value, new TreeSet<>(ZoneId.getAvailableZoneIds())));
        }
    }

    /** There is no unit "m", which a reader could take for months and Rouse for minutes. */
    private static int days(String value) {
        Matcher parts = DAYS_OR_YEARS.matcher(value);
        if (parts.matches()) {
            int count = Integer.parseInt(parts.group(1));
            int days = Character.toLowerCase(parts.group(2).charAt(0)) == 'y' ? count * 365 + (count + 3) / 4 : count;
            if (days <= MOST_DAYS) {
                return days;
            }
        }
        throw new BadCell(Names.quoted(value)
                + " is not a number of whole days or years from 1d to 100y; write one such as 400d or 6y");
    }

    private static int mib(String value) {
        int mib = value.matches("\\d{1,6}") ? Integer.parseInt(value) : 0;
        if (mib < LEAST_HISTORY_MIB || mib > MOST_HISTORY_MIB) {
            throw new BadCell(Names.quoted(value) + " is not a whole number of MiB from " + LEAST_HISTORY_MIB + " to "
                    + MOST_HISTORY_MIB);
        }
        return mib;
    }

    private static int lineOf(JsonParser yaml) {
        return yaml.currentTokenLocation().getLineNr();
    }
}
