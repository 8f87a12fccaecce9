/*
 * The device's side of commit.pml, after Voter and Memory. Throughout, d is a device and n a number.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#define OVER(d) device[d].over
#ifdef WITHOUT_FLOOR_CHECK
#define OVER_FOR_GOOD(d) 0
#else
#define OVER_FOR_GOOD(d) OVER(d)
#endif

#define HEARS_PREPARE(d, t, n) (HAS(air[d].prepare[t], n) && !HAS(OVER(d) | LOCKS(d), n))

inline lock(d, t, n) {
    ADD(device[d].locks[t], n)
}

inline unlock(d, numbers) {
    device[d].locks[FIRST] = device[d].locks[FIRST] & ~(numbers);
    device[d].locks[SECOND] = device[d].locks[SECOND] & ~(numbers);
    device[d].committed = device[d].committed & ~(numbers)
}

inline finish(d, n) {
#ifndef WITHOUT_FINISHED_NUMBERS
    ADD(OVER(d), n);
#endif
    unlock(d, BIT(n))
}

inline act(d, t) {
    /* Nothing before the commit or after an abort; once only; in the order of the decisions. */
    assert(HAS(decided, t));
    assert(!HAS(acted[d], t));
    assert(acted[d] != 0 || t == secondWentFirst);
    ADD(acted[d], t)
}

#ifdef WITHOUT_APPLY_ORDER
#define IS_NEXT(d, n) true
#else
#define IS_NEXT(d, n) ((LOCKS(d) & BELOW(n)) == 0)
#endif

inline applyInOrder(d) {
    for (k : 1 .. NUMBERS) {
        if
        :: HAS(device[d].committed, k) && IS_NEXT(d, k) ->
            m = HAS(device[d].locks[SECOND], k);
            act(d, m);
            finish(d, k);
            ADD(air[d].applied, k)
        :: else
        fi
    }
    skip
}

#define HEARS_OUTCOME(d, n) (HAS(air[d].commit & LOCKS(d) & ~device[d].committed, n))

inline commitPart(d, n) {
    ADD(device[d].committed, n);
    applyInOrder(d)
}

#define HEARS_RELEASE(d, n) (HAS(air[d].release & ~OVER(d), n))

inline releasePart(d, n) {
    finish(d, n);
    applyInOrder(d)
}

#define UNDER(n) (BELOW(n) & ~BIT(0))

#ifdef WITHOUT_FLOOR_CHECK
#define HEARS_FLOOR(d, n) (n <= air[d].floor && (UNDER(n) & (OVER(d) | LOCKS(d))) != 0)
#define AFTER_FLOOR(d, n) (OVER(d) & ~UNDER(n))
#else
#define HEARS_FLOOR(d, n) (n <= air[d].floor && (UNDER(n) & ~OVER(d)) != 0)
#define AFTER_FLOOR(d, n) (OVER(d) | UNDER(n))
#endif

inline raiseFloor(d, n) {
    OVER(d) = AFTER_FLOOR(d, n);
    unlock(d, UNDER(n));
    applyInOrder(d)
}

#ifdef WITHOUT_LOCK_IN_FLASH
#define IN_RAM(d) LOCKS(d)
#else
#define IN_RAM(d) 0
#endif
#define HAS_RAM_TO_LOSE(d) ((IN_RAM(d) | device[d].committed) != 0)

inline cutPower(d) {
    m = IN_RAM(d);
    unlock(d, m);
    device[d].committed = 0
}

#ifdef WITHOUT_ASKING
#define REPEATS_VOTES (!healed)
#else
#define REPEATS_VOTES true
#endif

/* "Over" names the last of an unbroken run of numbers, and acknowledges every commit among them. */
#define UNBROKEN(set) (((set) | 1) & ~(((set) | 1) + 1) & UNDER(NUMBERS + 1))
#ifdef WITHOUT_OVER_MEANS_FINISHED
#define SAYS_OVER(d) UNBROKEN(~LOCKS(d))
#else
#define SAYS_OVER(d) UNBROKEN(OVER(d))
#endif

inline deviceSpeaks(d) {
    air[d].votes = air[d].votes | (REPEATS_VOTES -> LOCKS(d) : 0);
    air[d].applied = air[d].applied | (air[d].commit & OVER(d)) | SAYS_OVER(d)
}

inline deviceHearsAll(d, n) {
    if
    :: HEARS_OUTCOME(d, n) -> commitPart(d, n)
    :: HEARS_RELEASE(d, n) -> releasePart(d, n)
    :: else
    fi
}
