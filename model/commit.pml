/*
 * The commit protocol, with all of its safety rules at once. docs/how-it-works/model.md says what is left out.
 *
 * Two shards own one device each. Two transactions write to both devices, and the second may be chained behind the
 * first. -DWITHOUT_<RULE> switches one rule off, so that ./check can show that the assertions notice.
 *
 * The network is a set of everything ever sent. Any of it may arrive at any time, many times or never, which covers
 * loss, delay, reordering, repeats and whatever a gateway forgets. Sending early therefore hides no behaviour, so
 * after each step every party sends all that it may.
 *
 * A term's entries commit in order or not at all. So a leader in office writes straight to the log, and the entries
 * that never commit are those of a deposed leader, which runs on with a copy of the state.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#ifndef SECOND_HOME
#define SECOND_HOME 0   /* the home of the second transaction; that of the first is shard 0 */
#endif
#ifndef CHANGES_AT
#define CHANGES_AT 0    /* the shard whose leader changes */
#endif
#ifndef NUMBERS
#define NUMBERS 3       /* parts a device: one for each transaction and one for a revived branch */
#endif
#ifndef DEPOSED_STEPS
#define DEPOSED_STEPS 2
#endif
#if NUMBERS > 3
#error "MAY_DECIDE and LOWEST are written out for three numbers at most"
#endif
#define HEALING_ROUNDS 6

#define FIRST 0
#define SECOND 1
#define DEPOSED 2       /* leaders 0 and 1 are those of shards 0 and 1 */

#define HOME(t) (t == FIRST -> 0 : SECOND_HOME)
#define SHARD(l) (l == DEPOSED -> CHANGES_AT : l)
#define IS_HOME(l, t) (SHARD(l) == HOME(t))

#include "sets.pml"

/* How the second transaction's branch stands to the first's. */
#define FREE 0
#define CHAINED 1
#define ORPHANED 2

typedef Leader {
    /* participant/: a branch is its part's number, which is as unique as its token and stands in for it. */
    byte branch[2];
    byte prepared;      /* logged */
    byte chain;
    byte issued;        /* logged: the highest number given out */
    byte pending[2];    /* logged: committed numbers that the device has not acknowledged */
    /* home/ */
    byte running;
    byte delivery[2];   /* logged: the token that was committed, until the other shard has settled it */
    /* leading/Proposals */
    bool unlogged       /* it has recorded a fact that will never commit */
}

typedef Device {
    byte locks[2];
    byte over;          /* finished, or below the floor */
    byte committed      /* in RAM alone */
}

/* Between a transaction's home and the other shard. */
typedef Link {
    bool advance;
    byte done;          /* by token, as are the next three */
    byte inquiry;
    byte commit;
    byte abort;
    bool settled
}

/* Between a shard and its device, by number. */
typedef Air {
    byte prepare[2];
    byte commit;
    byte release;
    byte floor;         /* the highest sent; any lower one may arrive too */
    byte votes;         /* ok, and its withdrawal: either may arrive, or both in any order */
    byte applied
}

Leader leader[3];
Device device[2];
Link link[2];
Air air[2];

bool healed;
byte deposedSteps;     /* how many it has left */

/* History, read by assertions only. */
byte begun;
byte decided;
bool secondWentFirst;
byte acted[2];

/* Scratch values, which never outlive a step. */
hidden byte i, j, k, m, ended, lowest, rounds, healL, healT, healN;

#define LOCKS(d) (device[d].locks[FIRST] | device[d].locks[SECOND])
#define IS_UP(l) (l != DEPOSED || deposedSteps > 0)

/* ---- What a message waits for (leading/Proposals) ---- */

#define AFTER_COMMIT(l) (!leader[l].unlogged)
#define AFTER_BARRIER(l) (l != DEPOSED)

#ifdef WITHOUT_NUMBER_LOGGED
#define MAY_PREPARE(l) true
#else
#define MAY_PREPARE(l) AFTER_COMMIT(l)
#endif
#ifdef WITHOUT_PREPARED_LOGGED
#define MAY_SAY_DONE(l) true
#else
#define MAY_SAY_DONE(l) AFTER_COMMIT(l)
#endif
#ifdef WITHOUT_DECISION_LOGGED
#define MAY_TELL_COMMIT(l) true
#else
#define MAY_TELL_COMMIT(l) AFTER_COMMIT(l)
#endif
#ifdef WITHOUT_RELEASE_LOGGED
#define MAY_RELEASE(l) true
#else
#define MAY_RELEASE(l) AFTER_COMMIT(l)
#endif
#ifdef WITHOUT_ANSWER_BARRIER
#define MAY_ANSWER(l) AFTER_COMMIT(l)
#else
#define MAY_ANSWER(l) AFTER_BARRIER(l)
#endif
#ifdef WITHOUT_SETTLED_BARRIER
#define MAY_SETTLE(l) AFTER_COMMIT(l)
#else
#define MAY_SETTLE(l) AFTER_BARRIER(l)
#endif

#include "shard.pml"
#include "device.pml"

#define IN_USE(l) (HELD(l) | PENDING(l) | ~BELOW(leader[l].issued + 1))
#define IS_DEPOSED_AT(s) (s == CHANGES_AT && deposedSteps > 0)

/* Drops the messages that can never again change anything, which merges states that differ in nothing else. */
inline dropDeadLetters(s) {
    m = IN_USE(s) | (IS_DEPOSED_AT(s) -> IN_USE(DEPOSED) : 0);
    air[s].votes = air[s].votes & m;
    air[s].applied = air[s].applied & m;
    for (j : 0 .. 1) {
        if
        :: HOME(j) != s -> link[j].abort = link[j].abort & (m | BIT(0)); link[j].inquiry = link[j].inquiry & m
        :: HOME(j) == s && !HAS(leader[s].running | (IS_DEPOSED_AT(s) -> leader[DEPOSED].running : 0), j) ->
            link[j].done = 0;
            link[j].settled = link[j].settled && leader[s].delivery[j] != 0
        :: else
        fi
    }
    m = ~OVER_FOR_GOOD(s);
    air[s].prepare[FIRST] = air[s].prepare[FIRST] & m;
    air[s].prepare[SECOND] = air[s].prepare[SECOND] & m;
    air[s].release = air[s].release & m;
    air[s].commit = air[s].commit & m
}

inline everyoneSpeaks() {
    d_step {
        for (i : 0 .. 1) { deviceSpeaks(i) }
        for (i : 0 .. 2) {
            if
            :: IS_UP(i) -> shardSpeaks(i)
            :: else
            fi
        }
        for (i : 0 .. 1) {
            deviceSpeaks(i);
            dropDeadLetters(i)
        }
        skip
    }
}

inline copyState(from, to) {
    for (i : 0 .. 1) {
        leader[to].branch[i] = leader[from].branch[i];
        leader[to].pending[i] = leader[from].pending[i];
        leader[to].delivery[i] = leader[from].delivery[i]
    }
    leader[to].prepared = leader[from].prepared;
    leader[to].chain = leader[from].chain;
    leader[to].issued = leader[from].issued;
    leader[to].running = leader[from].running
}

/* Forgetting a leader that will take no more steps merges states that differ in nothing else. */
inline retireDeposed() {
    for (i : 0 .. 1) {
        leader[DEPOSED].branch[i] = 0;
        leader[DEPOSED].pending[i] = 0;
        leader[DEPOSED].delivery[i] = 0
    }
    leader[DEPOSED].prepared = 0;
    leader[DEPOSED].chain = FREE;
    leader[DEPOSED].issued = 0;
    leader[DEPOSED].running = 0;
    leader[DEPOSED].unlogged = false;
    deposedSteps = 0
}

inline loseEverything() {
    for (i : 0 .. 1) {
        link[i].advance = false;
        link[i].done = 0;
        link[i].inquiry = 0;
        link[i].commit = 0;
        link[i].abort = 0;
        link[i].settled = false;
        air[i].prepare[FIRST] = 0;
        air[i].prepare[SECOND] = 0;
        air[i].commit = 0;
        air[i].release = 0;
        air[i].floor = 0;
        air[i].votes = 0;
        air[i].applied = 0
    }
    skip
}

#define OWES(l, t) (leader[l].branch[t] | leader[l].pending[t] | leader[l].delivery[t])
#define IS_QUIET ((LOCKS(0) | LOCKS(1) | OWES(0, FIRST) | OWES(0, SECOND) | OWES(1, FIRST) | OWES(1, SECOND)) == 0)

/* One leader's dealings with one transaction. */
proctype Shard(byte l; byte t) provided (!healed) {
    do
    :: atomic {
        if
        :: d_step { MAY_BEGIN(l, t) -> begin(l, t) }
        :: d_step { HEARS_ADVANCE(l, t) -> bind(l, t) }
        :: d_step { MAY_LOG_PREPARED(l, t) -> logPrepared(l, t) }
        :: d_step { MAY_DECIDE(l, t, 1) -> decide(l, t, 1) }
        :: d_step { MAY_DECIDE(l, t, 2) -> decide(l, t, 2) }
        :: d_step { MAY_DECIDE(l, t, 3) -> decide(l, t, 3) }
        :: d_step { HAS(leader[l].running, t) -> giveUp(l, t) }
        :: d_step { MAY_STOP(l, t) -> abortBranch(l, t) }
        :: d_step { HEARS_COMMIT(l, t) -> commitBranch(l, t) }
        :: d_step { HEARS_ABORT(l, t) -> abortBranch(l, t) }
        :: d_step { HEARS_APPLIED(l, t) -> logApplied(l, t) }
        :: d_step { HEARS_SETTLED(l, t) -> logSettled(l, t) }
        fi;
        everyoneSpeaks();
        d_step {
            if
            :: l == DEPOSED && deposedSteps == 1 -> retireDeposed()
            :: l == DEPOSED && deposedSteps > 1 -> deposedSteps--
            :: else
            fi
        }
    }
    od
}

/* One device's dealings with one number. */
proctype Part(byte d; byte n) provided (!healed) {
    do
    :: atomic {
        if
        :: d_step { HEARS_PREPARE(d, FIRST, n) -> lock(d, FIRST, n) }
        :: d_step { HEARS_PREPARE(d, SECOND, n) -> lock(d, SECOND, n) }
        :: d_step { HEARS_OUTCOME(d, n) -> commitPart(d, n) }
        :: d_step { HEARS_RELEASE(d, n) -> releasePart(d, n) }
        :: d_step { HEARS_FLOOR(d, n + 1) -> raiseFloor(d, n + 1) }
#ifdef WITHOUT_LOCK_AFTER_WITHDRAWAL
        :: d_step { HAS(LOCKS(d), n) -> finish(d, n) }
#endif
        :: d_step { n == 1 && HAS_RAM_TO_LOSE(d) -> cutPower(d) }
        fi;
        everyoneSpeaks()
    }
    od
}

proctype Election() provided (!healed) {
    atomic {
        d_step {
            deposedSteps = DEPOSED_STEPS;
            copyState(CHANGES_AT, DEPOSED);
            takeOver(CHANGES_AT)
        }
        everyoneSpeaks()
    }
    false
}

/*
 * From any state the faults may end: all that is in flight is lost, deadlines pass, and from then on every message
 * arrives. The protocol's own repeats must then end every lock and finish every commit within a few rounds.
 */
proctype Healing() {
    atomic {
        d_step {
            healed = true;
            retireDeposed();
            for (healT : 0 .. 1) {
                if
                :: HAS(leader[HOME(healT)].running, healT) -> giveUp(HOME(healT), healT)
                :: else
                fi
            }
            loseEverything();
            rounds = 0
        }
        do
        :: IS_QUIET || rounds == HEALING_ROUNDS -> break
        :: else ->
            everyoneSpeaks();
            d_step {
                for (healL : 0 .. 1) {
                    for (healT : 0 .. 1) { shardHearsAll(healL, healT) }
                    for (healN : 1 .. NUMBERS) { deviceHearsAll(healL, healN) }
                }
                rounds++
            }
        od;
        d_step {
            assert(IS_QUIET);
            assert(acted[0] == decided && acted[1] == decided);
            loseEverything()
        }
    }
    false
}

init {
    atomic {
        for (i : 0 .. 2) {
            run Shard(i, FIRST);
            run Shard(i, SECOND)
        }
        for (i : 1 .. NUMBERS) {
            run Part(0, i);
            run Part(1, i);
        }
        run Election();
        run Healing()
    }
}
