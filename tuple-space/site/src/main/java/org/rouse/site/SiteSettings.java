package org.rouse.site;

import static org.rouse.site.SiteFiles.SETTINGS;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.rouse.rules.Names;

/** Reads site.yaml. */
final class SiteSettings {
    private static final String TIME_ZONE = "time_zone";

    private SiteSettings() {}

    /** Null unless one is set. */
    static @Nullable ZoneId timeZone(SiteFiles files, SiteFindings mistakes) {
        String text = files.files().get(SETTINGS);
        if (text == null) {
            return null;
        }
        try (JsonParser yaml = new YAMLFactory().createParser(text)) {
            yaml.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
            return timeZone(yaml, mistakes);
        } catch (JsonProcessingException e) {
            int line = e.getLocation() == null ? 0 : Math.max(0, e.getLocation().getLineNr());
            mistakes.add(SETTINGS, line, "this is not valid YAML: " + Names.quoted(e.getOriginalMessage()));
        } catch (IOException e) {
            mistakes.add(SiteFiles.unreadable(SETTINGS, e));
        }
        return null;
    }

    private static @Nullable ZoneId timeZone(JsonParser yaml, SiteFindings mistakes) throws IOException {
        ZoneId zone = null;
        JsonToken first = yaml.nextToken();
        if (first != null && first != JsonToken.START_OBJECT && !yaml.getText().isEmpty()) {
            mistakes.add(SETTINGS, lineOf(yaml), "expected settings such as \"time_zone: Europe/London\"");
            return zone;
        }
        while (yaml.nextToken() == JsonToken.FIELD_NAME) {
            String key = yaml.currentName();
            int line = lineOf(yaml);
            yaml.nextToken();
            String value = yaml.getText();
            yaml.skipChildren();
            if (!Header.letters(key).equals(Header.letters(TIME_ZONE))) {
                mistakes.add(
                        SETTINGS,
                        line,
                        "there is no setting " + Names.quoted(key) + Names.suggestion(key, List.of(TIME_ZONE)));
                continue;
            }
            try {
                zone = ZoneId.of(value);
            } catch (DateTimeException e) {
                mistakes.add(
                        SETTINGS,
                        line,
                        Names.quoted(value) + " is not a time zone such as Europe/London"
                                + Names.suggestion(value, new TreeSet<>(ZoneId.getAvailableZoneIds())));
            }
        }
        return zone;
    }

    private static int lineOf(JsonParser yaml) {
        return yaml.currentTokenLocation().getLineNr();
    }
}
