package org.rouse.mqttdevices;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.platform.Loop;

/** The subscriptions of one gateway. Several devices may share a topic, as the channels of one relay do. */
final class StateTopics {
    private static final long TICK_US = 1_000_000;

    private final BrokerLink link;
    private final Loop loop;
    private final Map<String, List<Reader>> readers = new HashMap<>();
    private boolean isTicking;
    private long lastTickUs;
    private long tickBeforeUs;

    /** Takes a message, with the time from which its age counts. */
    interface Reader {
        void read(TopicInbox.Message message, long atUs);
    }

    StateTopics(BrokerLink link, Loop loop) {
        this.link = link;
        this.loop = loop;
    }

    /** Gives what ends the subscription. */
    Runnable follow(String topic, Reader reader) {
        if (!isTicking) {
            isTicking = true;
            lastTickUs = loop.nowUs();
            tick();
        }
        List<Reader> sharing = readers.computeIfAbsent(topic, first -> new ArrayList<>());
        sharing.add(reader);
        if (sharing.size() == 1) {
            link.subscribe(
                    topic, new TopicInbox(loop, message -> sharing.forEach(each -> each.read(message, cameUs()))));
        }
        return () -> {
            if (sharing.remove(reader) && sharing.isEmpty()) {
                readers.remove(topic);
                link.unsubscribe(topic);
            }
        };
    }

    /** What is read just after the process has stood still may have waited for all of that time. */
    private long cameUs() {
        return loop.nowUs() - tickBeforeUs > 3 * TICK_US ? tickBeforeUs : loop.nowUs();
    }

    private void tick() {
        tickBeforeUs = lastTickUs;
        lastTickUs = loop.nowUs();
        loop.after(TICK_US, this::tick);
    }
}
