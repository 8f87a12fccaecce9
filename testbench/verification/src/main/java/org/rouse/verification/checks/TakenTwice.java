package org.rouse.verification.checks;

import java.util.HashMap;
import java.util.Map;
import org.rouse.record.Attempt;
import org.rouse.record.DeviceLine;
import org.rouse.record.LineWriter;
import org.rouse.record.RecordedOp;
import org.rouse.site.Point;
import org.rouse.verification.history.BagHistory;
import org.rouse.verification.history.DeviceHistory;
import org.rouse.verification.history.History;

/** No tuple is consumed twice: not by two commits, not on its device, and not as one event under two ids. */
final class TakenTwice {
    private TakenTwice() {}

    static void check(History history, Findings findings) {
        for (BagHistory bag : history.bags()) {
            Map<Long, Attempt> takers = new HashMap<>();
            for (BagHistory.Use use : bag.uses()) {
                Attempt taker = use.commit().attempt();
                Attempt first = use.op().verb() == RecordedOp.Verb.GET
                        ? takers.putIfAbsent(use.op().id(), taker)
                        : null;
                if (first != null) {
                    findings.add(LineWriter.tupleId(bag.name(), use.op().id()) + " was taken twice", first, taker);
                }
            }
        }
        history.devices().forEach(device -> onDevice(device, findings));
    }

    private static void onDevice(DeviceHistory device, Findings findings) {
        Map<Long, DeviceLine> gone = new HashMap<>();
        Map<Integer, DeviceLine> events = new HashMap<>();
        for (DeviceLine line : device.lines()) {
            if (line.event() == DeviceLine.Event.TAKE || line.event() == DeviceLine.Event.EXPIRE) {
                DeviceLine first = gone.putIfAbsent(line.id(), line);
                if (first != null
                        && (first.event() == DeviceLine.Event.TAKE || line.event() == DeviceLine.Event.TAKE)) {
                    findings.add("a tuple left " + device.name() + " twice", first, line);
                }
            } else if (line.event() == DeviceLine.Event.PUBLISH
                    && line.row() > 0
                    && device.role(line.tuple()) == Point.Role.EVENT) {
                DeviceLine first = events.putIfAbsent(line.row(), line);
                if (first != null && first.id() != line.id()) {
                    findings.add("one event became two tuples of " + device.name(), first, line);
                }
            }
        }
    }
}
