/*
 * A commit may bring a newer value than its prepare had, and a gateway leaves the value out of the frame when it believes
 * that the device has locked that very one. The device must act only on the value that the logged decision has.
 *
 * One shard has one number of one device, and two gateways. A session delivers in order, or stops. As in commit.pml the
 * air is a set of everything ever sent, and both gateways hear it, whichever of them the shard has chosen.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#ifndef VALUES
#define VALUES 2                        /* they are 1 .. VALUES */
#endif

#include "sets.pml"

#define NO_VALUE 0
#define STAND_IN 1                      /* what a ready actuator has locked until it is told the value */
#define GATEWAYS 2
#define NOBODY GATEWAYS

mtype = { unused, numbered, logged, decided, tentative, prepare, commit, ready, prepared }

/* The shard */
mtype stage = unused;
byte first;             /* the value that the device was first asked for */
byte newest;            /* once the part is decided, the value in the log */
bool voted;
byte serving = NOBODY;

chan session[GATEWAYS] = [3] of { mtype, byte };

typedef Part {
    bool exists;
    byte asksFor;       /* the value in its ops, if it has had a prepare */
    bool isTentative;
    bool opsKnown;
    byte commits        /* the value in the shard's commit, once that has come */
}
Part gateway[GATEWAYS];

/* On the air */
byte prepareFrames;     /* by value */
byte commitFrames;      /* by value, or NO_VALUE */
bool okFrame;
bool readyFrame;

/* The device */
typedef Lock {
    mtype basis;
    byte value
}
Lock ram;
Lock flash;
bool committed;         /* in RAM alone */
bool acted;

#define IT gateway[g]
#define IS_FLUSHED (ram.basis == flash.basis && ram.value == flash.value)

inline copy(from, to) {
    to.basis = from.basis;
    to.value = from.value
}

/* ---- The shard ---- */

inline send(kind, carried) {
    if
    :: serving != NOBODY -> session[serving] ! kind, carried
    :: else
    fi
}

/* The gateway is told before the log has the number, so that it can count a ready. */
inline ask(v) {
    stage = numbered;
    first = v;
    newest = v;
    send(tentative, v)
}

/* What the old leader sent may still arrive. The new one may give the number to another part. */
inline loseUnloggedNumber() {
    stage = unused;
    first = NO_VALUE;
    newest = NO_VALUE;
    voted = false;
    serving = NOBODY
}

inline dropItems(g) {
    do
    :: session[g] ? _, _
    :: empty(session[g]) -> break
    od;
    skip
}

#ifdef WITHOUT_FIXED_PREPARE
#define RESENT newest
#else
#define RESENT first
#endif

/* The gateway keeps what it knew. A leader that has inherited the part sends no prepare, which is as if it were lost. */
inline openSession(g, resends) {
    dropItems(g);
    serving = g;
    if
    :: stage == logged && resends -> send(prepare, RESENT)
    :: stage == decided -> send(commit, newest)
    :: else
    fi
}

/* ---- A gateway ---- */

inline takeItem(g, kind, carried) {
    session[g] ? kind, carried;
    IT.exists = true;
    if
    :: kind == commit -> IT.commits = carried
    :: kind != commit && IT.commits == NO_VALUE -> IT.asksFor = carried; IT.isTentative = (kind == tentative)
    :: else
    fi;
    kind = 0;
    carried = 0
}

/* It restarts, is told to stand by, or gives up on the leader. */
inline forget(g) {
    dropItems(g);
    serving = (serving == g -> NOBODY : serving);
    IT.exists = false;
    IT.asksFor = NO_VALUE;
    IT.isTentative = false;
    IT.opsKnown = false;
    IT.commits = NO_VALUE
}

#ifdef WITHOUT_ASKED_VOTE
#define HEARD_ASKED_VOTE true
#else
#define HEARD_ASKED_VOTE IT.opsKnown
#endif
#ifdef WITHOUT_OWN_PREPARE
#define HAS_PREPARE true
#else
#define HAS_PREPARE (IT.asksFor != NO_VALUE)
#endif
#ifdef WITHOUT_LOGGED_PREPARE
#define IS_LOGGED true
#else
#define IS_LOGGED (!IT.isTentative)
#endif
#ifdef WITHOUT_COMPARING
#define DIFFERS false
#else
#define DIFFERS (IT.asksFor != NO_VALUE && IT.asksFor != IT.commits)
#endif
#define VALUE_TO_TELL (HEARD_ASKED_VOTE && HAS_PREPARE && IS_LOGGED && !DIFFERS -> NO_VALUE : IT.commits)

#define IS_ASKING (IT.asksFor != NO_VALUE && IT.commits == NO_VALUE)
#define PASSES_VOTE (serving == g && (okFrame || readyFrame && IS_ASKING))

/* ---- The device ---- */

inline lockFor(v) {
    ram.basis = prepared;
    ram.value = v
}

inline hearCommit(told) {
    assert(ram.basis == prepared || ram.basis == ready && told != NO_VALUE);
    if
    :: ram.basis == ready -> lockFor(told)
#ifndef WITHOUT_REVALUING
    :: ram.basis == prepared && told != NO_VALUE -> ram.value = told
#endif
    :: else
    fi;
    committed = true
}

proctype Gateway(byte g) {
    mtype kind;
    byte carried;
    do
    :: d_step { openSession(g, true) }
    :: d_step { openSession(g, false) }
    :: d_step { nempty(session[g]) -> takeItem(g, kind, carried) }
    :: d_step { forget(g) }
    :: d_step { readyFrame -> IT.exists = true }
    :: d_step { okFrame && IT.exists -> IT.opsKnown = true }
    :: d_step { PASSES_VOTE && stage != unused -> voted = true }
    :: d_step { IS_ASKING && !IT.isTentative -> ADD(prepareFrames, IT.asksFor) }
    :: d_step { IT.commits != NO_VALUE -> ADD(commitFrames, VALUE_TO_TELL) }
    od
}

/* The steps of the shard and the device that concern one value. */
proctype Value(byte v) {
    do
    :: d_step { v != NO_VALUE && stage == unused -> ask(v) }
    :: d_step { v != NO_VALUE && (stage == numbered || stage == logged) -> newest = v }
    :: d_step { HAS(prepareFrames, v) && ram.basis != prepared -> lockFor(v) }
    :: d_step { HAS(commitFrames, v) && !acted -> hearCommit(v) }
    od
}

proctype Shard() {
    do
    :: d_step { stage == numbered -> loseUnloggedNumber() }
    :: d_step { stage == numbered -> stage = logged; send(prepare, first) }
    :: d_step { stage == logged && voted -> stage = decided; send(commit, newest) }
    od
}

/* Nothing leaves it, an action included, before its changes are in flash. */
proctype Device() provided (!acted) {
    do
    :: d_step { ram.basis == 0 -> ram.basis = ready; ram.value = STAND_IN }
    :: d_step { copy(ram, flash) }
    :: d_step { copy(flash, ram); committed = false }       /* a power cut */
    :: d_step { IS_FLUSHED && ram.basis == ready -> readyFrame = true }
    :: d_step { IS_FLUSHED && ram.basis == prepared -> okFrame = true }
    :: d_step { IS_FLUSHED && committed -> assert(stage == decided && ram.value == newest); acted = true }
    od
}

init {
    byte n;
    atomic {
        for (n : 0 .. GATEWAYS - 1) { run Gateway(n) }
        for (n : NO_VALUE .. VALUES) { run Value(n) }
        run Shard();
        run Device()
    }
}
