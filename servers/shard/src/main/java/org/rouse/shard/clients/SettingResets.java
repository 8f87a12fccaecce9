package org.rouse.shard.clients;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.rouse.rules.Line;
import org.rouse.shard.state.ShardState;
import org.rouse.tuples.Condition;

/** The reset of a setting, which takes back all of its orders. Its request has one line, since only the shard knows how many there are. */
final class SettingResets {
    private SettingResets() {}

    /** The lines as they are, unless they reset the setting. An order that comes meanwhile is the newest, and stays. */
    static List<Line> completed(ShardState state, String setting, List<Line> lines) {
        if (setting.isEmpty() || !lines.equals(List.of(dropAny(setting, 2)))) {
            return lines;
        }
        return Stream.concat(
                        lines.stream(),
                        state.shardBags().entries(setting).stream()
                                .filter(entry -> entry.tuple().size() > 2)
                                .map(entry -> dropAny(setting, entry.tuple().size())))
                .toList();
    }

    private static Line dropAny(String bag, int fields) {
        return new Line.Seek(Line.Verb.DROP, bag, Collections.nCopies(fields, new Line.Field(null, Condition.ANY)));
    }
}
