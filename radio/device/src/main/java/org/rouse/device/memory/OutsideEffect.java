package org.rouse.device.memory;

import java.util.List;
import org.rouse.device.DeviceLog;
import org.rouse.wire.Downlink;

/** What a change does to the outside world, once it is in flash. */
public sealed interface OutsideEffect {
    /** Says it on the board's debug port. */
    void log(DeviceLog log);

    record Restore(long floor, List<Downlink.Held> tuples) implements OutsideEffect {
        /** The tuples that no hold stands above. */
        public List<Downlink.Held> uppermost() {
            return tuples.stream()
                    .filter(tuple -> tuples.stream()
                            .noneMatch(other -> other.point() == tuple.point()
                                    && (other.level() == tuple.level()
                                            ? tuple.level() > 0 && other.id() > tuple.id()
                                            : other.level() > tuple.level())))
                    .toList();
        }

        @Override
        public void log(DeviceLog log) {
            log.restore(floor, tuples);
        }
    }

    record Publish(int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.publish(point, tuple.value(), tuple.id());
        }
    }

    record Expire(int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.expire(point, tuple.value(), tuple.id());
        }
    }

    record Locked(long number) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.lock(number);
        }
    }

    record Readied(long number) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.ready(number);
        }
    }

    record Unlocked(long number) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.unlock(number);
        }
    }

    record Act(long number, int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.act(number, point, tuple.value(), tuple.id());
        }
    }

    record Base(long number, int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.base(number, point, tuple.value(), tuple.id());
        }
    }

    record Hold(long number, int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.hold(number, point, tuple.value(), tuple.id());
        }
    }

    record Drop(long number, int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.drop(number, point, tuple.value(), tuple.id());
        }
    }

    record Release(long number, int point, long id) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.release(number, point, id);
        }
    }

    record Lapse(int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.lapse(point, tuple.value(), tuple.id());
        }
    }

    record Add(long number, int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.add(number, point, tuple.value(), tuple.id());
        }
    }

    record Take(long number, int point, StoredTuple tuple) implements OutsideEffect {
        @Override
        public void log(DeviceLog log) {
            log.take(number, point, tuple.value(), tuple.id());
        }
    }
}
