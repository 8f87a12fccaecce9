package org.rouse.shard.state;

import org.rouse.messages.proto.Alarm;
import org.rouse.messages.proto.Decision;
import org.rouse.rules.Names;

/** Reads what records from before cluster version 6 say only in words. Later ones have fields for it. */
public final class OldRecords {
    private static final String INTERLOCK = "the interlock ";

    private OldRecords() {}

    public static boolean wasRefusedBy(String interlock, Decision decision) {
        return decision.getDetail().startsWith(INTERLOCK)
                && Names.standsFor(
                        interlock,
                        decision.getDetail().substring(INTERLOCK.length()).split(" ", 2)[0]);
    }

    public static boolean setsAside(String input, Alarm error) {
        return error.getText().startsWith(input + " met an internal error");
    }
}
