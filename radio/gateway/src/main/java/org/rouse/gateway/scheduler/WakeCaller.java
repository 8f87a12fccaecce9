package org.rouse.gateway.scheduler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.rouse.gateway.cell.Air;
import org.rouse.gateway.cell.RadioTiming;
import org.rouse.gateway.scheduler.AnswerRequester.Rank;
import org.rouse.platform.Loop;
import org.rouse.wire.Brief;
import org.rouse.wire.WakeAddress;

/**
 * Runs the wake channel, one call at a time. Each call is made up at the last moment, from the devices that have work and
 * may still be asleep, and names only as many as the data channel will have room to hear.
 */
final class WakeCaller {
    /** What a group costs for each member that it wakes in vain, in addresses: one that then listens, and one that votes. */
    private static final double LISTENER_COST = 1.5;

    private static final double VOTER_COST = 5;

    /** A device may have missed the news of its groups, so one that does not answer is called by name. */
    private static final int TRIES_BY_GROUP = 8;

    /** One of a crowd that is called to be asked listens briefly, and that must do for several tries. */
    private static final long ASKED_WITHIN_US = Brief.AFTER_CALL_MS * 1_000L / 4;

    private static final int OVERDUE_POLLS_A_CALL = 3;
    private static final long FRAME_FOLLOWS_WITHIN_US = Brief.AFTER_CALL_MS * 1_000L / 3;

    private final Loop loop;
    private final Air air;
    private final Channel channel;

    private final Runnable done;
    private boolean calling;

    /** The call that is being made up: whom it is for, and the number by which contacts are marked for it. */
    private final List<Contact> wanted = new ArrayList<>();

    private long number;

    WakeCaller(Loop loop, Air air, Channel channel, Runnable done) {
        this.loop = loop;
        this.air = air;
        this.channel = channel;

        this.done = done;
    }

    boolean isCalling() {
        return calling;
    }

    /** Makes a call if the channel is free and one is wanted. Those that are asked something are in order. */
    void call(List<Contact> asked, List<Contact> told, long nowUs) {
        if (calling || (asked.isEmpty() && told.isEmpty())) {
            return;
        }
        wanted.clear();
        number++;
        boolean full = true;
        if (channel.isReserved()) {
            admitByReservation(asked, told, nowUs);
        } else {
            for (Contact contact : told) {
                if (contact.outcomeSender.isForSafety() && contact.outcomeSender.wantsCall(nowUs)) {
                    want(contact);
                }
            }
            admitOverduePolls(asked, nowUs);
            for (Contact contact : told) {
                if (contact.outcomeSender.wantsCall(nowUs) && contact.outcomeSender.holdsWorkUp()) {
                    want(contact);
                }
            }
            full = !asked.isEmpty() && admit(asked, isAnyLate(asked, told, nowUs), nowUs);
        }
        boolean goesAnyway = !wanted.isEmpty();
        for (Contact contact : told) {
            if ((goesAnyway && contact.receipt.lacking(nowUs) > contact.knobs().of(TuningParameter.RECEIPT_IF))
                    || contact.receipt.dueUs(nowUs) <= nowUs
                    || (!full && contact.outcomeSender.wantsCall(nowUs))) {
                want(contact);
            }
        }
        if (!wanted.isEmpty()) {
            wake(nowUs);
        }
    }

    /** Their parts have about a second left to show as applied, and others could fill every call for longer. */
    private void admitOverduePolls(List<Contact> asked, long nowUs) {
        int most = wanted.size() + OVERDUE_POLLS_A_CALL;
        for (Contact contact : asked) {
            if (wanted.size() < most && RightOfWay.isPressed(contact) && contact.answerRequester.wantsCall(nowUs)) {
                want(contact);
            }
        }
    }

    /** Adds those whose turns fall where the channel is free. A sleeper that is called for its outcome may answer too. */
    private void admitByReservation(List<Contact> asked, List<Contact> told, long nowUs) {
        for (Contact contact : told) {
            // A crowd sleeps on its locks, and says nothing at a call.
            if (contact.outcomeSender.isOfCrowd() && contact.outcomeSender.wantsCall(nowUs)) {
                want(contact);
            }
        }
        if (!channel.reservations.isCallsTurn()) {
            return;
        }
        List<Contact> inOrder = new ArrayList<>();
        told.stream().filter(contact -> contact.outcomeSender.wantsCall(nowUs)).forEach(inOrder::add);
        inOrder.sort(Comparator.comparing(contact -> !contact.outcomeSender.isForSafety()));
        asked.stream()
                .filter(contact ->
                        contact.answerRequester.wantsCall(nowUs) && !contact.answerRequester.wantsFrame(nowUs, false))
                .forEach(inOrder::add);
        for (Contact contact : inOrder) {
            if (wanted.size() < WakeAddress.MAX_IN_A_CALL
                    && !isWanted(contact)
                    && !contact.answerRequester.awaitsAnswer()
                    && reserve(contact, nowUs)) {
                want(contact);
            }
        }
        channel.reservations.callTakesLonger(RadioTiming.ADDRESS_US * (wanted.size() - 1));
    }

    /** Makes room for what follows a call: the device's answer, or else a frame while it listens. False if there is none. */
    private boolean reserve(Contact contact, long nowUs) {
        Brief brief = contact.brief();
        boolean answers =
                contact.outcomeSender.wantsCall(nowUs) ? brief.answersCalls() : contact.answerRequester.answersAtCall();
        return answers
                ? channel.reservations.reserveAnswer(
                        answersBeginUs(nowUs) + brief.turnMs() * 1_000L,
                        // Turns are whole milliseconds.
                        brief.voteCopies() * channel.slotUs(contact.hops(), 0) - 1_000,
                        Channel.slotShare(contact.peer.path()))
                : channel.reservations.keepFreeFrom(answersBeginUs(nowUs) + FRAME_FOLLOWS_WITHIN_US);
    }

    private long answersBeginUs(long nowUs) {
        return nowUs + channel.timing().callUs() + RadioTiming.WAKING_US + RadioTiming.WRITING_US;
    }

    /** Adds those whose answers have room, oldest first. True if some had none. */
    private boolean admit(List<Contact> asked, boolean anyLate, long nowUs) {
        long answersBeginUs = answersBeginUs(nowUs);
        double aheadUs = (double) Math.max(0, channel.clearUs() - answersBeginUs);
        boolean hurried = false;

        for (Contact contact : asked) {
            AnswerRequester answerRequester = contact.answerRequester;
            long horizonUs =
                    answerRequester.isOfCrowd() && !answerRequester.answersAtCall() && !answerRequester.refreshes()
                            ? ASKED_WITHIN_US
                            : contact.knobs().us(TuningParameter.CALL_HORIZON_MS)
                                    + channel.timing().slowerCallUs();
            boolean spare = answerRequester.rank() == Rank.SPARE;

            if (aheadUs > (spare ? horizonUs / 4.0 : (double) horizonUs) || (spare && hurried && wanted.size() > 1)) {
                return true;
            }
            if (answerRequester.wantsCall(nowUs) && !(anyLate && canYield(contact, nowUs))) {
                want(contact);
                aheadUs += answerRequester.airtimeOfCallUs();
                hurried |= !spare;
            }
            if (!answerRequester.answersAtCall()) {
                // Those that are awake already have yet to be asked.
                aheadUs += answerRequester.missingAnswer().listensAt(answersBeginUs)
                        * contact.delivery()
                        * contact.answerUs();
            }
        }
        return false;
    }

    private static boolean isAnyLate(List<Contact> asked, List<Contact> told, long nowUs) {
        for (Contact contact : asked) {
            if (contact.answerRequester.isLate(nowUs)) {
                return true;
            }
        }
        for (Contact contact : told) {
            if (contact.outcomeSender.isLate(nowUs)) {
                return true;
            }
        }
        return false;
    }

    /** A near room that has only just been set off loses little by waiting, and its votes would hold up a late one's. */
    private boolean canYield(Contact contact, long nowUs) {
        AnswerRequester answerRequester = contact.answerRequester;
        long untilUs = contact.knobs().us(TuningParameter.YIELD_UNTIL_MS);
        return answerRequester.rank() != Rank.SAFETY
                && !answerRequester.isLate(nowUs)
                && answerRequester.ageUs(nowUs) < untilUs;
    }

    private void wake(long nowUs) {
        List<WakeAddress> addresses = new ArrayList<>();
        List<Contact> reached = new ArrayList<>();
        for (Contact contact : wanted) {
            if (addresses.size() < WakeAddress.MAX_IN_A_CALL && !isReached(contact)) {
                addresses.add(address(contact, reached, nowUs));
            }
        }
        calling = true;
        air.wake(addresses, left -> {
            long endUs = loop.nowUs();
            for (Contact contact : left ? reached : List.<Contact>of()) {
                contact.stir();
                contact.outcomeSender.called(endUs);
                contact.answerRequester.called(endUs);
            }
            calling = false;
            done.run();
        });
        if (air.learnsOfCallsTooLate()) {
            CallEscort.send(air, addresses.size(), reached);
        }
    }

    /** The group of this device that saves the most addresses, or else its own. Adds those whom that reaches. */
    private WakeAddress address(Contact contact, List<Contact> reached, long nowUs) {
        // A crowd's group would draw more answers than the channel has room for.
        boolean byGroup = trustsGroups(contact)
                && !contact.answerRequester.isOfCrowd()
                && (!channel.isReserved() || contact.outcomeSender.isOfCrowd());
        Groups.Group best = null;
        double bestGain = 0;
        for (Groups.Group group : byGroup ? contact.groups.all() : List.<Groups.Group>of()) {
            double gain = -1;
            for (Contact member : group.members) {
                gain += isReached(member) ? 0 : isWanted(member) ? 1 : gainOfUnwanted(member, nowUs);
            }
            if (gain > bestGain) {
                best = group;
                bestGain = gain;
            }
        }
        reach(contact, reached);
        if (best == null) {
            return new WakeAddress.Device(contact.peer.hardwareId());
        }
        for (Contact member : best.members) {
            if (trustsGroups(member)) {
                reach(member, reached);
            }
        }
        return new WakeAddress.Group(best.number);
    }

    private boolean isWanted(Contact contact) {
        return contact.wantedInCall == number;
    }

    private void want(Contact contact) {
        if (!isWanted(contact)) {
            contact.wantedInCall = number;
            wanted.add(contact);
        }
    }

    private boolean isReached(Contact contact) {
        return contact.reachedInCall == number;
    }

    private void reach(Contact contact, List<Contact> reached) {
        if (!isReached(contact)) {
            contact.reachedInCall = number;
            reached.add(contact);
        }
    }

    private static double gainOfUnwanted(Contact member, long nowUs) {
        if (member.receipt.lacking(nowUs) > 0) {
            return member.receipt.lacking(nowUs) / 2;
        }
        if (member.ignoresCalls(nowUs)) {
            return 0;
        }
        boolean listens = member.awaitsOutcome() && nowUs < member.listensUntilUs();
        if (listens
                || (member.answerRequester.wantsVote()
                        && member.answerRequester.missingAnswer().asleep() < 0.5)) {
            return member.brief().repeatsAtCalls() && nowUs >= member.listensFromUs() ? -LISTENER_COST : 0;
        }
        return member.brief().answersCalls() || member.awaitsOutcome() ? -VOTER_COST : -LISTENER_COST;
    }

    /** Whether a device that is heard now answered to its name as soon as its groups had failed. */
    static boolean answeredOnlyToItsName(Contact contact) {
        int tries = contact.peer.retryBackoff().tries();
        return contact.peer.hearsCalls() && tries >= TRIES_BY_GROUP && tries < 2 * TRIES_BY_GROUP;
    }

    private static boolean trustsGroups(Contact contact) {
        return contact.peer.retryBackoff().tries() < TRIES_BY_GROUP;
    }
}
