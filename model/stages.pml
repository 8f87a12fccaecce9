/*
 * A stage that keeps its votes. The first decision is logged: the device above has its commit, and the two below are still locked
 * under the number HELD. A follow-up adopts those locks or asks afresh, and is a decision of its own.
 *
 * A gateway only passes messages on, so its change is loss and delay, and a cause for giving held parts up.
 *
 * IN_CELL adds the design that was rejected: the leader arms the gateway, which commits the held parts by itself when it hears the
 * device above. It holds only with a fence in each device's flash, and while at most one device dies. See journal/decisions/holds-and-stages/stage-radio.md.
 *
 * The network is a set of everything ever sent that can still matter, and the leader sends all that it may after each step. When the
 * faults end, all that is in flight is lost, and the run goes on until nothing more can happen.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#ifndef DEATHS
#define DEATHS 2
#endif

#define HELD 1
#define LAST_NUMBER 3
#define ABOVE 2
#define BIT(n) (1 << (n))
#define HAS(set, n) ((set) & BIT(n))

mtype = { committed, stopped, armed, disarmed, released, recalled }

bool healed;
bool dead[3];

/* The devices. All is in flash but for `told` and `fenced`. */
bool told, aboveActed;
byte locked[2] = BIT(HELD);
byte over[2];
bool acted[2];
bool fenced[2];         /* it has heard the second gateway, and drops the first one's frames */

/* In flight, by number. */
byte prepares[2], oks[2], commits[2], releases[2];
bool ackSent;

/* The log. */
mtype outcome;
byte decided[2];
byte numbered[2] = HELD;
bool guard;             /* a hold, latch or interlock that stops the stage, logged before its decision */
bool isArmed;

/* The leader's memory. */
byte part[2] = HELD;
bool voted[2] = true;
bool aboveApplied;
mtype proposed;
bool failedOver;

/* The first gateway, which may run on after it has been replaced, and what is in flight to it and from it. */
bool replaced;
mtype gateway;
bool armSent, recallSent, early;
bool fenceSent, saidLocked[2], saidOver;

#define IS_OPEN (outcome == 0 && proposed == 0)
#define IS_FREE (IS_OPEN && !isArmed)
#define IN_USE(d) (BIT(part[d]) | BIT(decided[d]) | (isArmed -> BIT(HELD) : 0))
#define WANTED(d) (voted[d] -> 0 : BIT(part[d]) & ~1)

#if defined(WITHOUT_COMMIT_LOGGED)
#define COMMITS(d) (decided[d] != 0 -> decided[d] : (proposed == committed -> part[d] : 0))
#elif defined(WITHOUT_ONE_DECISION)
#define COMMITS(d) (decided[d] != 0 -> decided[d] : (IS_FREE && aboveApplied && !guard && part[d] == HELD -> HELD : 0))
#else
#define COMMITS(d) decided[d]
#endif

inline send(d) {
    prepares[d] = (prepares[d] | WANTED(d)) & ~over[d];
    commits[d] = (commits[d] | BIT(COMMITS(d))) & ~over[d] & ~1;
    releases[d] = (releases[d] | ((BIT(numbered[d] + 1) - 2) & ~IN_USE(d))) & ~over[d];
    oks[d] = (oks[d] | (dead[d] -> 0 : locked[d] & prepares[d])) & WANTED(d)
}

#define STEP(condition, change) :: d_step { condition -> change; send(0); send(1) }

inline finish(d, n) {
    locked[d] = locked[d] & ~BIT(n);
    over[d] = over[d] | BIT(n)
}

inline act(d, n) {
    assert(aboveActed);
    assert(!guard);
    assert(!acted[d]);
    acted[d] = true;
    finish(d, n)
}

inline drop(d) {
    part[d] = 0;
    voted[d] = false
}

#define HEARS(d, n) \
    STEP(!dead[d] && HAS(prepares[d] & ~locked[d], n), locked[d] = locked[d] | BIT(n)) \
    STEP(!dead[d] && HAS(commits[d] & locked[d], n), act(d, n)) \
    STEP(!dead[d] && HAS(releases[d], n), finish(d, n))

active [2] proctype Below() {
    do
    HEARS(_pid, 1)
    HEARS(_pid, 2)
    HEARS(_pid, 3)
    STEP(!dead[_pid] && early && !fenced[_pid] && HAS(locked[_pid], HELD), act(_pid, HELD))
    STEP(!dead[_pid] && fenceSent && !saidLocked[_pid] && HAS(locked[_pid], HELD), fenced[_pid] = true; saidLocked[_pid] = true)
    STEP(!dead[_pid] && fenceSent && !saidOver && HAS(over[_pid], HELD), saidOver = true)
#ifdef WITHOUT_FENCE_IN_FLASH
    STEP(!healed && fenced[_pid], fenced[_pid] = false)
#endif
#ifdef WITHOUT_HELD_LOCK_IN_FLASH
    STEP(!healed && HAS(locked[_pid], HELD), locked[_pid] = locked[_pid] & ~BIT(HELD))
#endif
    od
}

#ifdef WITHOUT_ACK_AFTER_ACT
#define MAY_ACK (told || aboveActed)
#else
#define MAY_ACK aboveActed
#endif

active proctype Above() {
    do
    STEP(!dead[ABOVE] && !told && !aboveActed, told = true)
    STEP(!dead[ABOVE] && told, told = false; aboveActed = true)
    STEP(!dead[ABOVE] && MAY_ACK && !ackSent, ackSent = true)
    STEP(!healed && told, told = false)
    od
}

#ifdef WITHOUT_SECOND_JUDGEMENT
#define PASSES (!guard || (part[0] == HELD && part[1] == HELD))
#else
#define PASSES (!guard)
#endif

/* A held part may be given up at any time, and must be in the end. Another is given up only while there is a cause. */
#if defined(WITHOUT_TIME_LIMIT)
#define GIVES_UP(d) (IS_FREE && (!healed || (part[d] != HELD && (dead[0] || dead[1]))))
#elif defined(WITHOUT_KEEPING_ADOPTED)
#define GIVES_UP(d) (outcome == 0 && !isArmed && (part[d] == HELD || !healed || dead[0] || dead[1]))
#else
#define GIVES_UP(d) (IS_FREE && (part[d] == HELD || !healed || dead[0] || dead[1]))
#endif

#define SERVES(d) \
    STEP(part[d] != 0 && GIVES_UP(d), drop(d)) \
    STEP(IS_FREE && aboveApplied && part[d] == 0 && numbered[d] + !healed < LAST_NUMBER, numbered[d]++; part[d] = numbered[d]) \
    STEP(HAS(oks[d], part[d]), voted[d] = true)

#ifdef WITHOUT_FENCE
#define IS_SURELY_UNRELEASED true
#else
#define IS_SURELY_UNRELEASED (saidLocked[0] && saidLocked[1])
#endif

active proctype Leader() {
    do
    SERVES(0)
    SERVES(1)
#ifdef WITHOUT_ACK
    STEP(!aboveApplied, aboveApplied = true)
#else
    STEP(!aboveApplied && ackSent, aboveApplied = true)
#endif
    STEP(IS_FREE && aboveApplied && voted[0] && voted[1] && PASSES, proposed = committed)
    STEP(IS_FREE && guard, proposed = stopped)
#ifdef IN_CELL
    STEP(IS_FREE && !replaced && gateway == 0 && !guard && part[0] == HELD && part[1] == HELD, proposed = armed)
    STEP(IS_OPEN && isArmed && !replaced && !failedOver && !armSent, armSent = true)
    STEP(IS_OPEN && isArmed && !replaced && !recallSent, recallSent = true)
    STEP(IS_OPEN && isArmed && replaced && !fenceSent, fenceSent = true)
    STEP(IS_OPEN && isArmed && (aboveApplied || saidOver || (gateway == released && !replaced)), proposed = committed)
    STEP(IS_OPEN && isArmed && (replaced -> IS_SURELY_UNRELEASED : gateway == recalled), proposed = disarmed)
#endif
    od
}

active proctype Gateway() {
    do
    STEP(gateway == 0 && armSent && !(replaced && healed), gateway = armed)
    STEP(gateway == armed && ackSent && !(replaced && healed), gateway = released; early = true)
    STEP((gateway == 0 || gateway == armed) && recallSent && !(replaced && healed), gateway = recalled)
    od
}

#ifdef WITHOUT_GUARD_WAITING
#define ADMITS_GUARD IS_OPEN
#else
#define ADMITS_GUARD IS_FREE
#endif

active proctype Log() {
    do
    :: d_step {
        proposed == committed ->
        outcome = committed;
        decided[0] = (isArmed || part[0] == 0 -> HELD : part[0]);
        decided[1] = (isArmed || part[1] == 0 -> HELD : part[1]);
        isArmed = false;
        proposed = 0; drop(0); drop(1); send(0); send(1)
    }
    STEP(proposed == stopped, outcome = stopped; proposed = 0; drop(0); drop(1))
    STEP(proposed == armed || proposed == disarmed, isArmed = (proposed == armed); proposed = 0; drop(0); drop(1))
    STEP(!healed && !guard && ADMITS_GUARD, guard = true)
    od
}

/* A deposed leader whose log has caught up may still release its parts. */
inline takeOver(d) {
    releases[d] = releases[d] | (proposed == 0 -> BIT(part[d]) & ~1 : 0);
#ifdef WITHOUT_FORGETTING
    if
    :: part[d] == HELD
    :: else -> drop(d)
    fi
#else
    drop(d)
#endif
}

inline loseAll(d) {
    prepares[d] = 0; oks[d] = 0; commits[d] = 0; releases[d] = 0; saidLocked[d] = false; send(d)
}

#define DIES(d) STEP(!dead[d] && dead[0] + dead[1] + dead[ABOVE] < DEATHS, dead[d] = true)

active proctype Faults() {
    do
    STEP(!failedOver, failedOver = true; takeOver(0); takeOver(1); proposed = 0; aboveApplied = false)
#ifdef IN_CELL
    STEP(!replaced, replaced = true)
#endif
    DIES(1)
    DIES(ABOVE)
    :: d_step {
        healed = true;
        loseAll(0); loseAll(1);
        ackSent = false; armSent = false; recallSent = false; early = false; fenceSent = false; saidOver = false
    };
        break
    od;
    timeout ->
    assert(locked[0] == 0 && (dead[1] || locked[1] == 0));
    assert(acted[0] == (outcome == committed));
    assert(acted[1] == (outcome == committed) || (dead[1] && !acted[1]));
    assert(outcome == committed || guard || dead[1] || dead[ABOVE])
}
