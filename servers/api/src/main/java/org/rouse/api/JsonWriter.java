package org.rouse.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes JSON straight from messages, with no tree in between. */
final class JsonWriter {
    static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(8)
                    .maxTokenCount(ApiLimits.JSON_TOKENS)
                    .maxStringLength(ApiLimits.SITE_BYTES)
                    .build())
            .build();

    private JsonWriter() {}

    /** Adds one object, on one line. */
    static Body line(Body bytes, Content content) {
        try (JsonGenerator json = FACTORY.createGenerator(bytes)) {
            json.writeStartObject();
            content.write(json);
            json.writeEndObject();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        bytes.write('\n');
        return bytes;
    }

    static <T> void objects(JsonGenerator json, String field, Iterable<T> items, Each<T> each) throws IOException {
        json.writeArrayFieldStart(field);
        for (T item : items) {
            json.writeStartObject();
            each.write(item);
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    static void strings(JsonGenerator json, String field, Iterable<String> items) throws IOException {
        json.writeArrayFieldStart(field);
        for (String item : items) {
            json.writeString(item);
        }
        json.writeEndArray();
    }

    /** Messages cannot tell an empty string from none; JSON can. */
    static void textOrNull(JsonGenerator json, String field, String text) throws IOException {
        json.writeStringField(field, text.isEmpty() ? null : text);
    }

    /** The fields of an object. */
    interface Content {
        void write(JsonGenerator json) throws IOException;
    }

    /** The fields of one object in a list. */
    interface Each<T> {
        void write(T item) throws IOException;
    }
}
