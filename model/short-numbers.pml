/*
 * Short outcomes, which carry only the low bits of their part's number. The device must never take one for another lock.
 *
 * The gateway sends a short outcome for n only if n > high - WINDOW, where high is the highest number that it has named
 * to the device. The device has an anchor: a number that the same gateway named in a frame that is no newer. So
 * n > anchor - WINDOW. A committed n is locked or finished, so it is below the device's next number. If at most MODULUS
 * numbers lie between those two ends, the low bits say which is meant.
 *
 * A released n may be above the next number, because a prepare can take back a lock that nobody asked for. So a release
 * is short only if n < floor + MODULUS: if the device then reads it too low, it names a number that is over anyway.
 *
 * There is no shard: the gateway may send any prepare, outcome or floor at any time, which is more than a shard asks
 * of it. Each frame is lost, arrives at once, or is kept. A kept frame may arrive at any later time, any number of times,
 * so the link's own check for repeats and old epochs is not relied on.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#ifndef MODULUS
#define MODULUS 2
#endif
#ifndef WINDOW
#define WINDOW 1
#endif
#ifndef NUMBERS
#define NUMBERS 3
#endif
#ifndef KEPT
#define KEPT 2          /* frames that are kept at one time: 1 or 2 */
#endif

#include "sets.pml"

#define PREPARE 1
#define OUTCOME 2
#define FLOOR 3
#define SHORT_COMMIT 4
#define SHORT_RELEASE 5

typedef Frame {
    byte kind;
    byte number;        /* of a short outcome the device sees only the remainder by MODULUS */
    byte epoch;
    bool older          /* than the anchor's frame, by epoch and then by counter */
}

/* Oldest first. The last place holds a frame only during the step that sends it. */
Frame kept[KEPT + 1];

/* The gateway */
byte epoch = 1;
byte high;

/* The log */
byte issued;
byte floor = 1;

/* The device's flash */
byte locks;
byte unasked;           /* the locks that a prepare may take back */
byte over = 1;

/* The device's RAM */
byte anchorEpoch;       /* 0 while there is no anchor */
byte anchor;

hidden byte i, named;
hidden short candidate;

#define HIGHEST(set) (set >= 128 -> 7 : (set >= 64 -> 6 : (set >= 32 -> 5 : (set >= 16 -> 4 : (set >= 8 -> 3 : (set >= 4 -> 2 : set / 2))))))
#define IN_USE (locks | over)
#define MAX(a, b) (a > b -> a : b)
#define NEXT_FREE (HIGHEST(IN_USE) + 1)

#ifdef WITHOUT_HIGH_RULE
#define IS_RECENT(n) true
#else
#define IS_RECENT(n) (n > high - WINDOW)
#endif
#ifdef WITHOUT_FLOOR_RULE
#define IS_NEAR_FLOOR(n) true
#else
#define IS_NEAR_FLOOR(n) (n < floor + MODULUS)
#endif
#ifdef WITHOUT_COUNTER_TEST
#define IS_NO_OLDER(f) true
#else
#define IS_NO_OLDER(f) (!kept[f].older)
#endif
#ifdef WITHOUT_EPOCH_TEST
#define IS_OF_ANCHORS_EPOCH(f) (anchorEpoch != 0)
#else
#define IS_OF_ANCHORS_EPOCH(f) (kept[f].epoch == anchorEpoch)
#endif
#ifdef WITHOUT_WIDTH_TEST
#define IS_NARROW true
#else
#define IS_NARROW (NEXT_FREE - (anchor - WINDOW) <= MODULUS)
#endif
#ifdef WITHOUT_ANCHOR_AFTER_BOOT
#define MAY_RESOLVE(f) (anchorEpoch == 0 || (IS_OF_ANCHORS_EPOCH(f) && IS_NO_OLDER(f) && IS_NARROW))
#else
#define MAY_RESOLVE(f) (IS_OF_ANCHORS_EPOCH(f) && IS_NO_OLDER(f) && IS_NARROW)
#endif

inline end(numbers) {
    over = over | (numbers);
    locks = locks & ~over;
    unasked = unasked & ~over
}

inline moveAnchor(f) {
    if
    :: named != 0 && !kept[f].older ->
        anchor = (kept[f].epoch == anchorEpoch -> MAX(anchor, named) : named);
        anchorEpoch = kept[f].epoch;
        for (i : 0 .. KEPT) { kept[i].older = kept[i].kind != 0 && i < f }
    :: else
    fi;
    skip
}

inline resolve(f) {
    candidate = NEXT_FREE - (NEXT_FREE + MODULUS * NUMBERS - kept[f].number) % MODULUS;
    named = (MAY_RESOLVE(f) && candidate > 0 && candidate > anchor - WINDOW -> candidate : 0);
    if
    :: HAS(locks, named) -> assert(named == kept[f].number || kept[f].kind == SHORT_RELEASE && named < floor); end(BIT(named))
    :: else
    fi
}

inline arrive(f, fits) {
    named = kept[f].number;
    if
    :: kept[f].kind == PREPARE ->
        locks = locks & ~(unasked & BIT(named));
        DROP(unasked, named);
        if
        :: fits && !HAS(over, named) -> ADD(locks, named)
        :: else
        fi
    :: kept[f].kind == OUTCOME -> end(BIT(named))
    :: kept[f].kind == FLOOR -> end(BELOW(named))
    :: kept[f].kind >= SHORT_COMMIT -> resolve(f)
    fi;
    moveAnchor(f)
}

inline forget(f) {
    for (i : f .. KEPT - 1) {
        kept[i].kind = kept[i + 1].kind;
        kept[i].number = kept[i + 1].number;
        kept[i].epoch = kept[i + 1].epoch;
        kept[i].older = kept[i + 1].older
    }
    kept[KEPT].kind = 0;
    kept[KEPT].number = 0;
    kept[KEPT].epoch = 0;
    kept[KEPT].older = false
}

inline loseRam() {
    anchorEpoch = 0;
    anchor = 0;
    for (i : 0 .. KEPT) { kept[i].older = false }
    skip
}

inline send(what, n) {
    d_step {
        kept[KEPT].kind = what;
        kept[KEPT].number = n;
        kept[KEPT].epoch = epoch;
        high = MAX(high, n);
        issued = MAX(issued, n);
        floor = (what == FLOOR -> MAX(floor, n) : floor);
        /* No prepare takes back the lock of a part that has committed. */
        unasked = unasked & ~(what == SHORT_COMMIT -> BIT(n) : 0)
    }
    if
    :: d_step { arrive(KEPT, true); forget(KEPT) }
    :: d_step { what == PREPARE -> arrive(KEPT, false); forget(KEPT) }
    :: d_step { forget(KEPT) }
    :: d_step { forget(0) }
    :: d_step { kept[0].kind != 0 -> forget(1) }
    fi
}

proctype Gateway(byte n; byte what) {
    do
    :: atomic { what < SHORT_COMMIT || IS_RECENT(n) && (what == SHORT_COMMIT -> HAS(IN_USE, n) : IS_NEAR_FLOOR(n)) -> send(what, n) }
    od
}

proctype Echo(byte f) {
    do
    :: d_step { kept[f].kind != 0 -> arrive(f, true) }
    :: d_step { kept[f].kind == PREPARE -> arrive(f, false) }
    od
}

proctype Events() {
    do
    /* An offer, or a ready. */
    :: d_step { NEXT_FREE <= NUMBERS -> named = NEXT_FREE; ADD(locks, named); ADD(unasked, named) }
    /* A power cut. */
    :: d_step { loseRam() }
    /* A wipe and a join. The welcome's floor is above all that the log has issued. */
    :: d_step {
        locks = 0;
        unasked = 0;
        over = BELOW(issued + 1);
        floor = issued + 1;
        loseRam()
    }
    /* Another gateway, or another boot of the same. */
    :: d_step { epoch == 1 -> epoch = 2; high = 0 }
#ifdef WITHOUT_LASTING_HIGH
    :: d_step { high = 0 }
#endif
    od
}

init {
    byte n, what;
    atomic {
        for (n : 1 .. NUMBERS) {
            for (what : PREPARE .. SHORT_RELEASE) { run Gateway(n, what) }
        }
        for (n : 0 .. KEPT - 1) { run Echo(n) }
        run Events()
    }
}
