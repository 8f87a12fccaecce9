package org.rouse.shard.state;

import org.jspecify.annotations.Nullable;
import org.rouse.messages.proto.Alarm;

/** Hears of each change that a fact makes to an alarm. */
public interface AlarmObserver {
    /** Either is null if the alarm was not open then. */
    void changed(@Nullable Alarm before, @Nullable Alarm after);
}
