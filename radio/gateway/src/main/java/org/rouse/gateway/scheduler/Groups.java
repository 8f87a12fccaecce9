package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rouse.gateway.cell.Peer;
import org.rouse.messages.proto.DeviceSpec;
import org.rouse.messages.proto.PointSpec;

/** The cell's wake groups. Each is the devices that some rule has in the cell. */
final class Groups {
    /** Actuators answer every call of their room. A sensor that is in many of its groups is usually the reporter. */
    private static final Comparator<Peer> BY_TURN = Comparator.<Peer, Boolean>comparing(
                    peer -> !peer.has(PointSpec.Role.ACTUATOR))
            .thenComparingInt(peer -> peer.spec().getGroupsCount())
            .thenComparingInt(Peer::address);

    private static final int UNKNOWN = -1;

    private final Map<Integer, Group> groups = new HashMap<>();

    /** Counts the changes to any device's spec. */
    private int revision;

    /** One group. Its members are those that hear calls. */
    static final class Group {
        final int number;
        final List<Contact> members = new ArrayList<>();

        private Group(int number) {
            this.number = number;
        }
    }

    Membership membershipOf(Contact contact) {
        return new Membership(contact);
    }

    /** One device's groups, and what follows from them, which is worked out again only after some spec has changed. */
    final class Membership {
        private final Contact contact;
        private DeviceSpec spec = DeviceSpec.getDefaultInstance();
        private List<Group> named = List.of();
        private List<Group> joined = List.of();
        private int knownRevision = UNKNOWN;
        private boolean acts;
        private boolean inCrowd;
        private int place = UNKNOWN;

        private Membership(Contact contact) {
            this.contact = contact;
        }

        /** Follows the device's spec. */
        @SuppressWarnings("ReferenceEquality") // Only a roster brings another instance.
        void update() {
            DeviceSpec former = spec;
            spec = contact.peer.spec();
            if (spec == former) {
                return;
            }
            // Comparing whole specs would take half of the time that a new leader's roster does.
            boolean acted = acts;
            acts = contact.peer.has(PointSpec.Role.ACTUATOR);
            if (acts == acted
                    && spec.getOnDemand() == former.getOnDemand()
                    && spec.getGroupsList().equals(former.getGroupsList())) {
                return;
            }
            revision++;
            named = new ArrayList<>(spec.getGroupsCount());
            for (int number : spec.getGroupsList()) {
                named.add(groups.computeIfAbsent(number, Group::new));
            }
            List<Group> joins = contact.peer.hearsCalls() ? named : List.of();
            if (!joins.equals(joined)) {
                joined.forEach(group -> group.members.remove(contact));
                joins.stream().distinct().forEach(group -> group.members.add(contact));
            }
            joined = joins;
        }

        /** Those that its spec names. */
        List<Group> all() {
            return named;
        }

        /** Whether some rule has it and so many others in this cell that they cannot all answer one call. */
        boolean isInCrowd() {
            catchUp();
            return inCrowd;
        }

        /** Its place among those that a call for its room wakes, from 0. */
        int place() {
            catchUp();
            if (place == UNKNOWN) {
                place = (int) largest().stream()
                        .filter(other -> BY_TURN.compare(other.peer, contact.peer) < 0)
                        .count();
            }
            return place;
        }

        private void catchUp() {
            if (knownRevision != revision) {
                knownRevision = revision;
                inCrowd = largest().size() >= Contact.WIDE;
                place = UNKNOWN;
            }
        }

        private List<Contact> largest() {
            List<Contact> largest = List.of();
            for (Group group : named) {
                largest = group.members.size() > largest.size() ? group.members : largest;
            }
            return largest;
        }
    }
}
