package org.rouse.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.rouse.coordinator.proto.CatalogFact;
import org.rouse.coordinator.proto.CatalogSnapshot;
import org.rouse.messages.LoggedFields;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BackupPiece;
import org.rouse.shard.proto.LogEntry;
import org.rouse.shard.proto.SnapshotHeader;
import org.rouse.shard.proto.StateImage;

class LoggedFieldsTest {
    private static final List<Descriptor> STORED = List.of(
            LogEntry.getDescriptor(),
            SnapshotHeader.getDescriptor(),
            StateImage.getDescriptor(),
            CatalogFact.getDescriptor(),
            CatalogSnapshot.getDescriptor(),
            BackupPiece.getDescriptor());

    private final Set<String> declared = new TreeSet<>();
    private final Set<String> listed = LoggedFields.LINES.stream()
            .map(line -> line.substring(line.indexOf(' ') + 1))
            .collect(Collectors.toCollection(TreeSet::new));

    LoggedFieldsTest() {
        STORED.forEach(this::collect);
    }

    @Test
    void everyFieldThatCanBeLoggedHasItsClusterVersion() {
        declared.removeAll(listed);

        assertThat(declared.stream()
                        .map(field -> Release.NEWEST_VERSION + " " + field + "\n")
                        .collect(Collectors.joining()))
                .as(
                        "lines to add to logged-fields.txt; if this version has been released, raise Release.NEWEST_VERSION first")
                .isEmpty();
    }

    @Test
    void noFieldThatALogMayHoldIsRemovedRenumberedOrRetyped() {
        listed.removeAll(declared);

        assertThat(listed).as("stored data would be misread without these").isEmpty();
    }

    private void collect(Descriptor message) {
        for (FieldDescriptor field : message.getFields()) {
            if (!declared.add(field.getFullName() + " " + field.getNumber() + " " + typeOf(field))) {
                return;
            }
            if (field.getType() == FieldDescriptor.Type.MESSAGE) {
                collect(field.getMessageType());
            } else if (field.getType() == FieldDescriptor.Type.ENUM) {
                field.getEnumType()
                        .getValues()
                        .forEach(value -> declared.add(value.getFullName() + " " + value.getNumber()));
            }
        }
    }

    private static String typeOf(FieldDescriptor field) {
        String type = field.getType() == FieldDescriptor.Type.MESSAGE
                ? field.getMessageType().getName()
                : field.getType().name();
        return field.isRepeated() ? type + "[]" : type;
    }
}
