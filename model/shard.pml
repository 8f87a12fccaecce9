/*
 * The shard's side of commit.pml. Throughout, l is a leader and t a transaction.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#define BRANCH(l, t) leader[l].branch[t]
#define IS_PREPARED(l, t) HAS(leader[l].prepared, t)
#define AIR(l) air[SHARD(l)]

inline record(l) {
    leader[l].unlogged = (l == DEPOSED)
}

/* ---- participant/Participant ---- */

/* The first ranks before the second, so it never binds on top of it. It makes it stop instead. */
#define MAY_BIND(l, t) (BRANCH(l, t) == 0 && BRANCH(l, SECOND) == 0 && leader[l].issued < NUMBERS)
#define HEARS_ADVANCE(l, t) (IS_UP(l) && !IS_HOME(l, t) && link[t].advance && MAY_BIND(l, t))

inline bind(l, t) {
    leader[l].issued++;
    BRANCH(l, t) = leader[l].issued;
    leader[l].chain = (t == SECOND && BRANCH(l, FIRST) != 0 -> CHAINED : FREE);
    record(l)
}

#ifdef WITHOUT_CHAIN_ORDER
#define HAS_ITS_TURN(l, t) true
#else
#define HAS_ITS_TURN(l, t) (t == FIRST || leader[l].chain != CHAINED)
#endif
#define IS_READY(l, t) (BRANCH(l, t) != 0 && HAS(AIR(l).votes, BRANCH(l, t)) && HAS_ITS_TURN(l, t))
#define MAY_LOG_PREPARED(l, t) (!IS_HOME(l, t) && !IS_PREPARED(l, t) && IS_READY(l, t))

inline logPrepared(l, t) {
    ADD(leader[l].prepared, t);
    record(l)
}

inline forgetBranch(l, t) {
    if
    :: IS_PREPARED(l, t) -> DROP(leader[l].prepared, t); record(l)
    :: else
    fi;
    BRANCH(l, t) = 0;
    leader[l].chain = (t == SECOND -> FREE : leader[l].chain)
}

inline commitBranch(l, t) {
    /* What it was bound on top of has committed. */
    assert(l == DEPOSED || t == FIRST || leader[l].chain == FREE);
    leader[l].pending[t] = leader[l].pending[t] | BIT(BRANCH(l, t)) & ~BIT(0);
    forgetBranch(l, t);
    leader[l].chain = FREE
}

inline letGo(l, t) {
    m = BIT(BRANCH(l, t));
    forgetBranch(l, t);
    AIR(l).release = AIR(l).release | (MAY_RELEASE(l) -> m : 0)
}

inline abortBranch(l, t) {
    letGo(l, t);
    if
    :: leader[l].chain == CHAINED ->
#ifdef WITHOUT_CASCADE
        leader[l].chain = ORPHANED
#else
        letGo(l, SECOND)
#endif
    :: else
    fi
}

/* For any cause: a withdrawal, a nok, a silent device, an older transaction, a quiet home. */
#ifdef WITHOUT_PREPARED_WAITS
#define MAY_STOP(l, t) (BRANCH(l, t) != 0)
#else
#define MAY_STOP(l, t) (BRANCH(l, t) != 0 && !IS_PREPARED(l, t))
#endif

#ifdef WITHOUT_TOKEN
#define HEARS_COMMIT(l, t) (IS_PREPARED(l, t) && link[t].commit != 0)
#else
#define HEARS_COMMIT(l, t) (!IS_HOME(l, t) && HAS(link[t].commit, BRANCH(l, t)))
#endif
/* Token zero names whichever branch the round has. */
#define HEARS_ABORT(l, t) (!IS_HOME(l, t) && BRANCH(l, t) != 0 && (link[t].abort & (BIT(0) | BIT(BRANCH(l, t)))) != 0)
#define HEARS_APPLIED(l, t) ((leader[l].pending[t] & AIR(l).applied) != 0)

inline logApplied(l, t) {
    leader[l].pending[t] = leader[l].pending[t] & ~AIR(l).applied;
    record(l)
}

/* Only what is logged outlives a leader. Its undecided transactions are aborted. */
inline takeOver(l) {
    leader[l].running = 0;
#ifdef WITHOUT_INHERITANCE
    leader[l].prepared = 0;
#endif
    for (i : 0 .. 1) { BRANCH(l, i) = (IS_PREPARED(l, i) -> BRANCH(l, i) : 0) }
    leader[l].chain = (BRANCH(l, SECOND) == 0 -> FREE : leader[l].chain)
}

/* ---- home/Round, home/Deliveries ---- */

#define MAY_BEGIN(l, t) (l == HOME(t) && !HAS(begun, t) && MAY_BIND(l, t))

inline begin(l, t) {
    ADD(begun, t);
    ADD(leader[l].running, t);
    bind(l, t);
    link[t].advance = true
}

#ifdef WITHOUT_OWN_BRANCH_CHECK
#define OWN_IS_READY(l, t) (IS_READY(l, t) || BRANCH(l, t) == 0)
#else
#define OWN_IS_READY(l, t) IS_READY(l, t)
#endif
#define MAY_DECIDE(l, t, token) (HAS(leader[l].running, t) && OWN_IS_READY(l, t) && HAS(link[t].done, token))

inline decide(l, t, token) {
    if
    :: l != DEPOSED ->
        secondWentFirst = (decided == 0 -> t == SECOND : secondWentFirst);
        ADD(decided, t)
    :: else
    fi;
    DROP(leader[l].running, t);
    leader[l].delivery[t] = BIT(token);
    record(l);
    commitBranch(l, t)
}

/* A deadline, or any bad news from a branch. Letting go needs no record. */
inline giveUp(l, t) {
    DROP(leader[l].running, t);
    if
    :: BRANCH(l, t) != 0 -> abortBranch(l, t)
    :: else
    fi;
    link[t].abort = link[t].abort | (AFTER_COMMIT(l) -> BIT(0) : 0)
}

#define HEARS_SETTLED(l, t) (leader[l].delivery[t] != 0 && link[t].settled)

inline logSettled(l, t) {
    leader[l].delivery[t] = 0;
    record(l)
}

/* ---- All that a leader repeats, or says in reply ---- */

inline speakAsHome(l, t) {
    link[t].commit = link[t].commit | (MAY_TELL_COMMIT(l) -> leader[l].delivery[t] : 0);
    link[t].abort = link[t].abort |
        (MAY_ANSWER(l) && !HAS(leader[l].running, t) -> link[t].inquiry & ~leader[l].delivery[t] : 0)
}

inline speakToHome(l, t) {
    m = BIT(BRANCH(l, t)) & ~BIT(0);
#ifndef WITHOUT_INQUIRY
    link[t].inquiry = link[t].inquiry | m;
#endif
    link[t].done = link[t].done | (IS_PREPARED(l, t) && MAY_SAY_DONE(l) -> m : 0);
    link[t].settled = link[t].settled ||
        (link[t].commit != 0 && !IS_PREPARED(l, t) && leader[l].pending[t] == 0 && MAY_SETTLE(l))
}

#define HELD(l) ((BIT(BRANCH(l, FIRST)) | BIT(BRANCH(l, SECOND))) & ~BIT(0))
#define PENDING(l) (leader[l].pending[FIRST] | leader[l].pending[SECOND])
#define LOWEST(set) (HAS(set, 1) -> 1 : (HAS(set, 2) -> 2 : (HAS(set, 3) -> 3 : 4)))

#if defined(WITHOUT_FLOOR_UNDER_HOLDS)
#define ABOVE_FLOOR(l) PENDING(l)
#elif defined(WITHOUT_FLOOR_UNDER_PENDING)
#define ABOVE_FLOOR(l) HELD(l)
#else
#define ABOVE_FLOOR(l) (HELD(l) | PENDING(l))
#endif

/* participant/Orders, Ballots and Holds.floor */
inline speakToDevice(l) {
    AIR(l).commit = AIR(l).commit | (MAY_TELL_COMMIT(l) -> PENDING(l) : 0);
    if
    :: MAY_RELEASE(l) ->
        ended = BELOW(leader[l].issued + 1) & ~(HELD(l) | PENDING(l));
        AIR(l).release = AIR(l).release | (AIR(l).votes & ended);
        m = ABOVE_FLOOR(l) | BIT(leader[l].issued + 1);
        lowest = LOWEST(m);
        /* A floor only rides on other items, so healing may not count on one. */
        AIR(l).floor = (!healed && lowest > AIR(l).floor -> lowest : AIR(l).floor)
    :: else
    fi
}

inline shardSpeaks(l) {
    for (j : 0 .. 1) {
        if
        :: IS_HOME(l, j) -> speakAsHome(l, j)
        :: else -> speakToHome(l, j)
        fi;
        AIR(l).prepare[j] = AIR(l).prepare[j] | (BRANCH(l, j) != 0 && MAY_PREPARE(l) -> BIT(BRANCH(l, j)) : 0)
    }
    speakToDevice(l)
}

inline shardHearsAll(l, t) {
    if
    :: HEARS_COMMIT(l, t) -> commitBranch(l, t)
    :: HEARS_ABORT(l, t) -> abortBranch(l, t)
    :: else
    fi;
    if
    :: HEARS_APPLIED(l, t) -> logApplied(l, t)
    :: HEARS_SETTLED(l, t) -> logSettled(l, t)
    :: else
    fi
}
