package org.rouse.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.rouse.tuples.Value;

class SlotOwnersTest {
    @Test
    void aSlotThatIsFilledBeforeRousesFirstCommandIsSomebodyElses() {
        SlotOwners owners = SlotOwners.NONE.saw(List.of(Value.of(55)), Actuator.UNKNOWN, new Exact());

        assertThat(owners.own()).isEmpty();
        assertThat(owners.foreign()).containsExactly(Value.of(55));
    }

    private record Exact() implements ReadbackCheck {
        @Override
        public Value clamp(Value value) {
            return value;
        }

        @Override
        public boolean shows(Value reading, Value command) {
            return reading.equals(command);
        }

        @Override
        public boolean mayBeRounded(Value reading, Value command, boolean moved) {
            return false;
        }
    }
}
