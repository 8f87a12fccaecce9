package org.rouse.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.messages.proto.Inspection;

class DescriptionTest extends ApiFixture {
    /** A row is written straight from its message, so a new field there reaches clients whether or not it is described. */
    @Test
    void everyFieldOfEveryListsRowsIsDescribed() throws Exception {
        JsonNode schemas =
                new YAMLMapper().readTree(get("/openapi.yaml").get().body()).at("/components/schemas");
        List<Descriptor> rows = Inspection.getDescriptor().getFields().stream()
                .filter(field -> field.isRepeated() && !field.getName().equals("waits"))
                .map(FieldDescriptor::getMessageType)
                .toList();

        assertThat(rows).isNotEmpty().allSatisfy(row -> assertThat(
                        schemas.path(row.getName()).path("properties").fieldNames())
                .toIterable()
                .as(row.getName())
                .containsExactlyInAnyOrderElementsOf(
                        row.getFields().stream().map(FieldDescriptor::getName).toList()));
    }

    @Test
    void aLockMayBeLeftOut() throws Exception {
        JsonNode states = new YAMLMapper()
                .readTree(get("/openapi.yaml").get().body())
                .at("/components/schemas/LockRow/properties/state/enum");

        assertThat(states).extracting(JsonNode::asText).contains("waiting", "left-out");
    }
}
