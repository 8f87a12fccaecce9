/*
 * Two prepared branches of one home in another shard, the second chained to the first. The shard takes the word of the second's
 * commit for the first's too, since that may have been lost. So the home must never commit the second alone while some leader, now
 * or later, has the two chained.
 *
 * Unlike in commit.pml, the leader's facts wait in a queue, and any tail of it is lost when the leader changes. The network is a set
 * of everything ever sent.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#define FIRST 0
#define SECOND 1
#define MOST_CHANGES 2

mtype = { prepared, committed, aborted }

chan unlogged = [4] of { byte, mtype };

mtype logged[2];
mtype branch[2];        /* as the leader has it */
bool chained;           /* the second's promise names the first */
bool restsOn;           /* it has seen the first's effects, and does not only come after it */
byte awaited[2];        /* how many facts must still commit before the branch may answer */
bool inherited[2];      /* it only waits for its outcome */
byte changes;

bool saidDone[2];
bool saidDoneAfterFirst;
mtype decision[2];      /* the home's, which is also its word */

#define FOLLOWS_FIRST (chained && branch[FIRST] == prepared && branch[SECOND] == prepared)

inline record(t, fact) {
    branch[t] = fact;
    unlogged ! t, fact
}

inline prepare(t) {
    record(t, prepared);
    awaited[t] = len(unlogged)
}

inline commitSecond() {
#ifndef WITHOUT_IMPLIED_COMMIT
    if
    :: FOLLOWS_FIRST -> record(FIRST, committed)
    :: else
    fi;
#endif
    record(SECOND, committed)
}

inline abortFirst() {
    bool followed = FOLLOWS_FIRST;
    record(FIRST, aborted);
    if
    :: followed && restsOn -> record(SECOND, aborted)
#ifndef WITHOUT_ABORT_LOGGED
    :: followed && !restsOn -> awaited[SECOND] = len(unlogged)
#endif
    :: else
    fi
}

#define MAY_ANSWER(t) (branch[t] == prepared && awaited[t] == 0 && !inherited[t])
#ifdef WITHOUT_AFTER_IN_ANSWER
#define NAMES_FIRST false
#else
#define NAMES_FIRST FOLLOWS_FIRST
#endif

active proctype Leader() {
    do
    :: d_step { branch[FIRST] == 0 && changes == 0 -> prepare(FIRST) }
    :: atomic {
        branch[SECOND] == 0 && changes == 0 && branch[FIRST] == prepared ->
        chained = true;
        if
        :: restsOn = true
        :: skip
        fi;
        prepare(SECOND)
    }
    :: d_step { MAY_ANSWER(FIRST) -> saidDone[FIRST] = true }
    :: d_step { MAY_ANSWER(SECOND) && NAMES_FIRST -> saidDoneAfterFirst = true }
    :: d_step { MAY_ANSWER(SECOND) && !NAMES_FIRST -> saidDone[SECOND] = true }
    :: d_step { decision[FIRST] == committed && branch[FIRST] == prepared -> record(FIRST, committed) }
    :: d_step { decision[SECOND] == committed && branch[SECOND] == prepared -> commitSecond() }
    :: d_step { decision[FIRST] == aborted && branch[FIRST] == prepared -> abortFirst() }
    :: d_step { decision[SECOND] == aborted && branch[SECOND] == prepared -> record(SECOND, aborted) }
    od
}

active proctype Log() {
    byte t;
    mtype fact;
    do
    :: d_step {
        unlogged ? t, fact;
        logged[t] = fact;
        awaited[FIRST] = (awaited[FIRST] > 0 -> awaited[FIRST] - 1 : 0);
        awaited[SECOND] = (awaited[SECOND] > 0 -> awaited[SECOND] - 1 : 0);
        assert(fact != committed || decision[t] == committed);
        assert(fact != aborted || decision[t] != committed);
        assert(fact != committed || t == SECOND || logged[SECOND] != committed)
    }
    :: d_step {
        changes < MOST_CHANGES ->
        changes++;
        do
        :: unlogged ? _, _
        :: empty(unlogged) -> break
        od;
        for (t : FIRST .. SECOND) {
            branch[t] = logged[t];
            awaited[t] = 0;
            inherited[t] = true
        }
#ifdef WITHOUT_CHAIN_IN_LOG
        chained = false;
#endif
        restsOn = false
    }
    od
}

#ifdef WITHOUT_HOME_ORDER
#define FIRST_HAS_COMMITTED true
#else
#define FIRST_HAS_COMMITTED (decision[FIRST] == committed)
#endif

active proctype Home() {
    do
    :: d_step { decision[FIRST] == 0 && saidDone[FIRST] -> decision[FIRST] = committed }
    :: d_step {
        decision[SECOND] == 0 && (saidDone[SECOND] || (saidDoneAfterFirst && FIRST_HAS_COMMITTED)) ->
        decision[SECOND] = committed;
        assert(branch[SECOND] != aborted)
    }
    :: d_step { decision[FIRST] == 0 -> decision[FIRST] = aborted }
    :: d_step { decision[SECOND] == 0 -> decision[SECOND] = aborted }
    od
}
