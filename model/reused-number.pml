/*
 * One part number, which several leaders in turn may give to different parts. A leader tells its gateway of a part before the log
 * has the number, so that the gateway can compare it with the device's ready meanwhile. If that leader falls, the next knows nothing
 * of it. The device must do what the leader that committed had meant.
 *
 * Each leader has a session of its own. The network is a set of everything ever sent.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#define LEADERS 3

#include "sets.pml"

#define NOTHING 0
#define FAN 1
#define DAMPER 2

byte leader;
byte part;                  /* what this leader has given the number to */
bool numberLogged;
byte decided;

/* To the gateway, by session */
byte tentative[LEADERS];
byte firm[LEADERS];

/* The gateway */
byte session;
byte judged;                /* the part that it compares readies with */
byte onAir;                 /* the prepares that it has ever sent */

/* From the device and the gateway */
byte readies;               /* by what they cover */
bool ok;
byte verdicts;              /* by session: a ready covers the part with this number */

byte lock;                  /* what the device would do at a commit */
bool lockIsReady;

#ifdef WITHOUT_OWN_SESSION
#define HAS_VERDICT (verdicts != 0)
#else
#define HAS_VERDICT HAS(verdicts, leader)
#endif

active proctype Shard() {
    do
    :: atomic {
        part == NOTHING && !numberLogged ->
        if
        :: part = FAN
        :: part = DAMPER
        fi;
        tentative[leader] = part
    }
    :: d_step { part != NOTHING -> numberLogged = true; firm[leader] = part }
    :: d_step { part != NOTHING && (ok || HAS_VERDICT) -> numberLogged = true; decided = part }
    :: d_step { leader < LEADERS - 1 -> leader++; part = NOTHING }
    od
}

#ifdef WITHOUT_TENTATIVE_OFF_AIR
#define MAY_SEND (judged != NOTHING)
#else
#define MAY_SEND (judged != NOTHING && judged == firm[session])
#endif

active proctype Gateway() {
    do
    :: d_step {
        session < leader ->
        session++;
#ifndef WITHOUT_FRESH_SESSION
        judged = NOTHING
#endif
    }
    :: d_step { tentative[session] != NOTHING -> judged = tentative[session] }
    :: d_step { judged != NOTHING && HAS(readies, judged) -> ADD(verdicts, session) }
    :: d_step { MAY_SEND -> ADD(onAir, judged) }
    od
}

inline answerCall(cover) {
    lock = cover;
    lockIsReady = true;
    ADD(readies, cover)
}

/* A prepare ends a ready, but a lock that a prepare made only answers again. */
inline hearPrepare(asked) {
    lock = (lock == NOTHING || lockIsReady -> asked : lock);
    lockIsReady = false;
    ok = true
}

active proctype Device() {
    do
    :: d_step { lock == NOTHING -> answerCall(FAN) }
    :: d_step { lock == NOTHING -> answerCall(DAMPER) }
    :: d_step { HAS(onAir, FAN) -> hearPrepare(FAN) }
    :: d_step { HAS(onAir, DAMPER) -> hearPrepare(DAMPER) }
    :: d_step { decided != NOTHING -> assert(lock == decided) }
    od
}
