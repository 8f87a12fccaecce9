/*
 * Votes that nobody asked for: a device's offer with a report, and its ready at a wake call. Each is a lock under what
 * the device takes to be its next number. A committed part must find its lock there, and do just what the shard decided.
 *
 * One shard has one device. As in commit.pml the network is a set of everything ever sent, so the gateway needs no state:
 * it may judge any ready that it has heard against any prepare that it has been given, at any time or never.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#ifndef NUMBERS
#define NUMBERS 2
#endif

#include "sets.pml"

/* What a part may want. A lock stands for a set of these. */
#define OPEN 0
#define SHUT 1
#define READ 2
#define STAND_IN OPEN                   /* what a ready actuator has locked until it is told the value */
#define ANY_PUT (BIT(OPEN) | BIT(SHUT))

mtype = { unused, asking, voted, committed, released, prepared, offered, ready }

typedef Number {
    /* The shard */
    mtype stage = unused;
    byte wants;
    byte ask;
    /* On the air, downward */
    byte prepares;      /* by ask */
    bool release;
    /* On the air, upward */
    byte oks;           /* by ask */
    bool offer;
    byte readies;       /* what any of their covers stands for */
    /* From the gateway to the shard */
    bool covers;
    /* The device */
    mtype lock;
    byte standsFor;
    bool over;
    /* History */
    bool acted
}

Number part[NUMBERS];
bool healed;

hidden byte i, did;

#define IT part[n]
#define IS_UNASKED(n) (part[n].lock == offered || part[n].lock == ready)
#define IS_TAKEN(n) (n < NUMBERS && (part[(n + NUMBERS) % NUMBERS].lock != 0 || part[(n + NUMBERS) % NUMBERS].over))
#define IS_DEVICES_NEXT(n) (!IS_TAKEN(n) && !IS_TAKEN((n + 1)) && !IS_TAKEN((n + 2)) && (n == 0 || IS_TAKEN((n - 1))))
#define IS_SHARDS_NEXT(n) (IT.stage == unused && (n == 0 || part[(n + NUMBERS - 1) % NUMBERS].stage != unused))
#define IS_HELD(n) (IT.stage == asking || IT.stage == voted)
#define HOLDS_NO_LOCK (part[0].lock == 0 && part[1].lock == 0 && part[NUMBERS - 1].lock == 0)

/* ---- The device ---- */

inline unlock(n) {
    IT.lock = 0;
    IT.standsFor = 0
}

inline finish(n) {
    unlock(n);
    IT.over = true
}

inline makeOffer(n) {
    IT.lock = offered;
    IT.standsFor = BIT(READ);
#ifdef WITHOUT_OFFER_MARK
    ADD(IT.oks, 0);
#endif
    IT.offer = true
}

inline answerCall(n, cover) {
    IT.lock = ready;
    IT.standsFor = cover;
    IT.readies = IT.readies | cover
}

#ifdef WITHOUT_KEEPING_COVERED
#define KEEPS(n) false
#else
#define KEEPS(n) (IT.lock == ready && HAS(IT.standsFor, IT.wants))
#endif
#ifdef WITHOUT_RETRACTING
#define RETRACTS(n) false
#else
#define RETRACTS(n) IS_UNASKED(n)
#endif

/* Whether the part fits is the room's affair, and may be different each time. */
inline hearPrepare(n, asked, fits) {
    if
    :: KEEPS(n) -> IT.lock = prepared; IT.standsFor = BIT(IT.wants)
    :: !KEEPS(n) && RETRACTS(n) -> unlock(n)
    :: else
    fi;
    if
    :: IT.lock == 0 && fits -> IT.lock = prepared; IT.standsFor = BIT(IT.wants)
    :: else
    fi;
    IT.oks = IT.oks | (IT.lock == 0 -> 0 : BIT(asked))
}

#ifdef WITHOUT_VALUE_IN_COMMIT
#define VALUE(n) STAND_IN
#else
#define VALUE(n) IT.wants
#endif

inline hearCommit(n) {
    did = (IT.standsFor == ANY_PUT -> BIT(VALUE(n)) : IT.standsFor);
    assert(did == BIT(IT.wants));
    IT.acted = true;
    finish(n)
}

/* ---- The gateway ---- */

#ifdef WITHOUT_COVER_CHECK
#define FINDS_COVERED(n) (HAS(IT.prepares, 0) && IT.readies != 0)
#else
#define FINDS_COVERED(n) (HAS(IT.prepares, 0) && HAS(IT.readies, IT.wants))
#endif

/* ---- The shard ---- */

inline prepare(n, op) {
    IT.stage = asking;
    IT.wants = op;
    ADD(IT.prepares, 0)
}

inline takeOffer(n, op) {
    IT.stage = voted;
    IT.wants = op
}

inline askAgain(n) {
    IT.stage = asking;
    IT.ask = 1;
    ADD(IT.prepares, 1)
}

inline letGo(n) {
    IT.stage = released;
    IT.release = true
}

/* It spends every number up to this one, none of which has a part. */
inline decline(n) {
#ifndef WITHOUT_SPENDING
    for (i : 0 .. n) { part[i].stage = (part[i].stage == unused -> released : part[i].stage) }
#endif
    IT.release = true
}

#ifdef WITHOUT_OFFER_BEFORE_PREPARE
#define TAKES_LATE_OFFER(n) (IT.stage == asking && IT.wants == READ && IT.offer)
#else
#define TAKES_LATE_OFFER(n) false
#endif
#define HEARS_VOTE(n) (IT.stage == asking && (IT.oks >= BIT(IT.ask) || IT.covers && IT.ask == 0))
#ifdef WITHOUT_DECLINING
#define MAY_DECLINE(n) false
#else
#define MAY_DECLINE(n) ((IT.stage == unused || IT.stage == released) && (IT.offer || IT.readies != 0))
#endif

/* Valid at the device: from the decision until it acts, the device holds a lock that stands for the part. */
#define IS_BACKED(n) (IT.stage != committed || IT.acted || HAS(IT.standsFor, IT.wants))

proctype Part(byte n) provided (!healed) {
    do
    :: atomic {
        if
        :: d_step { IS_DEVICES_NEXT(n) -> makeOffer(n) }
        :: d_step { IS_DEVICES_NEXT(n) && HOLDS_NO_LOCK -> answerCall(n, ANY_PUT) }
        :: d_step { IS_DEVICES_NEXT(n) && HOLDS_NO_LOCK -> answerCall(n, BIT(READ)) }
        :: d_step { HAS(IT.prepares, 0) && !IT.over -> hearPrepare(n, 0, true) }
        :: d_step { HAS(IT.prepares, 0) && !IT.over -> hearPrepare(n, 0, false) }
        :: d_step { HAS(IT.prepares, 1) && !IT.over -> hearPrepare(n, 1, true) }
        :: d_step { HAS(IT.prepares, 1) && !IT.over -> hearPrepare(n, 1, false) }
        :: d_step { IT.stage == committed && IT.lock != 0 -> hearCommit(n) }
        :: d_step { IT.release -> finish(n) }
#ifdef WITHOUT_UNASKED_IN_FLASH
        :: d_step { IS_UNASKED(n) -> unlock(n) }
#endif

        :: d_step { FINDS_COVERED(n) -> IT.covers = true }

        :: d_step { IS_SHARDS_NEXT(n) -> prepare(n, OPEN) }
        :: d_step { IS_SHARDS_NEXT(n) -> prepare(n, SHUT) }
        :: d_step { IS_SHARDS_NEXT(n) -> prepare(n, READ) }
        :: d_step { IS_SHARDS_NEXT(n) && IT.offer -> takeOffer(n, READ) }
#ifdef WITHOUT_OFFER_MATCH
        :: d_step { IS_SHARDS_NEXT(n) && IT.offer -> takeOffer(n, SHUT) }
#endif
#ifdef WITHOUT_SILENCE_AFTER_OFFER
        :: d_step { IT.stage == voted -> ADD(IT.prepares, IT.ask) }
#endif
        :: d_step { HEARS_VOTE(n) || TAKES_LATE_OFFER(n) -> IT.stage = voted }
        :: d_step { IT.stage == voted && IT.ask == 0 -> askAgain(n) }
        :: d_step { IT.stage == voted -> IT.stage = committed }
        :: d_step { IS_HELD(n) -> letGo(n) }
        :: d_step { MAY_DECLINE(n) -> decline(n) }
        fi;
        assert(IS_BACKED(n))
    }
    od
}

/* From any state the faults may end. One round of a locked device's asking must then end every lock. */
proctype Healing() {
    byte n;
    atomic {
        healed = true;
        for (n : 0 .. NUMBERS - 1) {
            if
            :: IS_HELD(n) -> letGo(n)
            :: MAY_DECLINE(n) -> decline(n)
            :: else
            fi;
            if
            :: IT.lock != 0 && IT.stage == committed -> hearCommit(n)
            :: IT.lock != 0 && IT.release -> finish(n)
            :: else
            fi;
            assert(IT.lock == 0 && IT.acted == (IT.stage == committed))
        }
    }
    false
}

init {
    byte n;
    atomic {
        for (n : 0 .. NUMBERS - 1) { run Part(n) }
        run Healing()
    }
}
