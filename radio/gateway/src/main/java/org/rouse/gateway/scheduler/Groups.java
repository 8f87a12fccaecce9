package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.rouse.wire.WakeAddress;

/** Chooses the addresses of a call. A group saves two milliseconds a device, and costs the sleep of its other members. */
final class Groups {
    /** How many addresses a group must save for each device that it wakes in vain. */
    private static final double BYSTANDER_COST = 1.5;
    /** For a device that would vote in vain, or be woken in vain by each of a wide transaction's many calls. */
    private static final double DEAR_BYSTANDER_COST = 5;
    /** A device may have missed the news of its groups, so one that does not answer is called by name. */
    private static final int TRIES_BY_GROUP = 4;

    /** A device that has just reported takes a call for a sign that it was heard, and does not report again. */
    private static final double REPORTER_GAIN = 0.5;

    private final Map<Integer, Set<Contact>> members = new HashMap<>();
    private final Map<Integer, List<Integer>> memberships = new HashMap<>();

    record Cover(List<WakeAddress> addresses, Set<Contact> reached, List<Contact> bystanders) {}

    void enter(Contact contact) {
        List<Integer> groups = contact.peer.spec().getGroupsList();
        List<Integer> earlier = memberships.put(contact.peer.address(), groups);
        if (!groups.equals(earlier)) {
            members.values().forEach(group -> group.remove(contact));
            if (contact.peer.hearsCalls()) {
                groups.forEach(group -> members.computeIfAbsent(group, none -> new LinkedHashSet<>())
                        .add(contact));
            }
        }
    }

    /** Reaches as many of the wanted as one call can, from the first. Those in use lose nothing by being woken. */
    Cover cover(Set<Contact> wanted, Set<Contact> inUse, long nowUs) {
        Cover cover = new Cover(new ArrayList<>(), new LinkedHashSet<>(), new ArrayList<>());
        for (Contact contact : wanted) {
            if (cover.addresses().size() == WakeAddress.MAX_IN_A_CALL) {
                break;
            }
            if (cover.reached().contains(contact)) {
                continue;
            }
            int best = -1;
            double bestGain = 0;
            for (int group : trustsGroups(contact) ? contact.peer.spec().getGroupsList() : List.<Integer>of()) {
                double gain = gain(group, wanted, inUse, cover, nowUs);
                if (gain > bestGain) {
                    best = group;
                    bestGain = gain;
                }
            }
            if (bestGain > 0) {
                add(best, inUse, cover, nowUs);
            } else {
                cover.addresses().add(new WakeAddress.Device(contact.peer.hardwareId()));
                cover.reached().add(contact);
            }
        }
        return cover;
    }

    private double gain(int group, Set<Contact> wanted, Set<Contact> inUse, Cover cover, long nowUs) {
        double gain = -1;
        for (Contact member : members.getOrDefault(group, Set.of())) {
            if (!cover.reached().contains(member)) {
                gain += wanted.contains(member) ? 1 : gain(member, inUse, nowUs);
            }
        }
        return gain;
    }

    private void add(int group, Set<Contact> inUse, Cover cover, long nowUs) {
        cover.addresses().add(new WakeAddress.Group(group));
        for (Contact member : members.getOrDefault(group, Set.of())) {
            if (trustsGroups(member) && cover.reached().add(member)) {
                if (isBystander(member, inUse, nowUs)) {
                    cover.bystanders().add(member);
                }
            }
        }
    }

    /** For a member that the call is not meant for. */
    private static double gain(Contact member, Set<Contact> inUse, long nowUs) {
        if (member.habits.awaitsLogged(nowUs)) {
            return REPORTER_GAIN;
        }
        boolean dear = member.habits.servesWide() || member.advice.answersCalls();
        return !isBystander(member, inUse, nowUs) ? 0 : dear ? -DEAR_BYSTANDER_COST : -BYSTANDER_COST;
    }

    private static boolean isBystander(Contact member, Set<Contact> inUse, long nowUs) {
        return !inUse.contains(member) && member.awake(Job.Kind.ASK, nowUs) < 1;
    }

    private static boolean trustsGroups(Contact contact) {
        return contact.peer.silence().tries() < TRIES_BY_GROUP;
    }
}
