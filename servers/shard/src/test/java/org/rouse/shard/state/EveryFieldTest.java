package org.rouse.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import org.junit.jupiter.api.Test;
import org.rouse.messages.Protos;
import org.rouse.messages.Release;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.TupleData;
import org.rouse.shard.proto.DeviceImage;
import org.rouse.shard.proto.Fact;
import org.rouse.shard.proto.StateImage;
import org.rouse.tuples.Tuple;
import org.rouse.tuples.Value;

/** Fills every field of a shard's stored state by reflection, so that a new one which a path forgets is found with no new test. */
class EveryFieldTest {
    private static final int DEEPEST = 5;

    private final StateImage image;
    private int counter;

    EveryFieldTest() {
        StateImage.Builder full = StateImage.newBuilder();
        fill(full, 0);
        // Only release 0.1.0 wrote these two, which are read into other fields.
        full.getDevicesBuilder(0).setName("a/fan").clearHolds().clearUnfit();
        full.getBagsBuilder(0).setName("a/fan");
        // Only a fact says how much of the earlier past it keeps.
        full.getPastsBuilder(0).getLinesBuilder(0).clearKept();
        image = full.build();
    }

    @Test
    void aSnapshotKeepsEveryField() throws InvalidProtocolBufferException {
        assertSameFields(imageOf(StateImages.restore(plan("a/fan"), image)), image);
    }

    @Test
    void aNewLeadersCopyOfTheStateKeepsEveryField() throws InvalidProtocolBufferException {
        assertSameFields(imageOf(new StateSnapshot(StateImages.restore(plan("a/fan"), image)).revive()), image);
    }

    @Test
    void aRenamedDeviceKeepsEveryField() {
        ShardState state = StateImages.restore(
                plan("a/fan"),
                StateImage.newBuilder()
                        .addDevices(image.getDevices(0))
                        .addBags(image.getBags(0))
                        .build());

        state.apply(Fact.newBuilder().setInstalled(plan("a/blower")).build(), new ShardState.Listener() {});

        DeviceImage.Builder renamed = image.getDevices(0).toBuilder().setName("a/blower");
        renamed.getHoldingsBuilder(0).getOpBuilder().setBag("a/blower");
        assertSameFields(state.device("a/blower").image("a/blower", Release.NEWEST_VERSION), renamed.build());
    }

    private static BuildingPlan plan(String device) {
        return BuildingPlan.newBuilder()
                .setBuilding("a")
                .addDevices(DeviceSpec.newBuilder()
                        .setName(device)
                        .setHardwareId(7)
                        .setCell("a/gw")
                        .setAddress(1))
                .build();
    }

    private static StateImage imageOf(ShardState state) throws InvalidProtocolBufferException {
        return StateImage.parseFrom(new StateSnapshot(state).encode(Release.NEWEST_VERSION));
    }

    private static void assertSameFields(Message actual, Message expected) {
        assertThat(expected.getDescriptorForType().getFields().stream()
                        .filter(field -> !actual.getField(field).equals(expected.getField(field)))
                        .map(field -> field.getName() + " is " + actual.getField(field) + " and not "
                                + expected.getField(field)))
                .isEmpty();
    }

    /** Each number and text is different, so that two fields cannot be confused. */
    private Message.Builder fill(Message.Builder message, int depth) {
        for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
            if (depth < DEEPEST && field.isRepeated()) {
                message.addRepeatedField(field, value(message, field, depth));
            } else if (depth < DEEPEST) {
                message.setField(field, value(message, field, depth));
            }
        }
        return message;
    }

    private Object value(Message.Builder message, FieldDescriptor field, int depth) {
        counter++;
        return switch (field.getJavaType()) {
            case INT -> counter;
            case LONG -> (long) counter;
            case FLOAT -> (float) counter;
            case DOUBLE -> (double) counter;
            case BOOLEAN -> true;
            case STRING -> "a/" + counter;
            case BYTE_STRING -> ByteString.copyFromUtf8("a/" + counter);
            case ENUM -> field.getEnumType().getValues().get(1);
            case MESSAGE ->
                field.getMessageType().equals(TupleData.getDescriptor())
                        ? Protos.data(Tuple.point("v", Value.of(counter)))
                        : fill(message.newBuilderForField(field), depth + 1).build();
        };
    }
}
