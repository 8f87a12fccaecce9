package org.rouse.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.List;
import org.rouse.messages.proto.TupleData;
import org.rouse.messages.proto.ValueData;

/** Writes the rows of inspection.proto, whose fields are named for the API. An empty text, a time of zero and a flag that is unset are null. */
final class RowWriter {
    private RowWriter() {}

    static void write(JsonGenerator json, Message row) throws IOException {
        for (FieldDescriptor field : row.getDescriptorForType().getFields()) {
            json.writeFieldName(field.getName());
            Object value = row.getField(field);
            boolean isUnset = value instanceof Boolean && field.hasPresence() && !row.hasField(field);
            if (isUnset || value.equals("") || (field.getName().endsWith("_us") && value.equals(0L))) {
                json.writeNull();
            } else {
                value(json, value);
            }
        }
    }

    static void value(JsonGenerator json, Object value) throws IOException {
        if (value instanceof List<?> items) {
            json.writeStartArray();
            for (Object item : items) {
                value(json, item);
            }
            json.writeEndArray();
        } else if (value instanceof TupleData tuple) {
            Views.tuple(json, tuple);
        } else if (value instanceof ValueData field) {
            Views.value(json, field);
        } else if (value instanceof Message row) {
            json.writeStartObject();
            write(json, row);
            json.writeEndObject();
        } else {
            json.writeObject(value);
        }
    }
}
