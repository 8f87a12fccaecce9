/*
 * participant/Admission across two shards, with no deadlines to rescue it. Three transactions, ranked by their
 * index, each run any of the scripts below, and all must commit: no deadlock, no lost wake-up, no endless retrying.
 *
 *   bind each early step -> seal, and wait for predecessors -> bind each late step -> commit
 *
 * All holds on a bag conflict. -DWITHOUT_<RULE> switches one rule off.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#define COUNT 3

/* Sets of bags and of transactions are bit masks. Bags X and Y are at shard 0, and Z is at shard 1. */
#define X 1
#define Y 2
#define Z 4
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define OLDER(t) (BIT(t) - 1)
#define YOUNGER(t) (7 & ~OLDER(t + 1))
#define SHARD_OF(bags) (bags == Z)
#define BAGS_AT(s) (s == 0 -> X | Y : Z)

typedef Transaction {
    byte first;             /* the bags of its two steps; its home is the first's shard */
    byte second;
    bool secondIsLate;
    byte bound;             /* how many steps */
    byte holds;
    byte sealed;
    byte queued;
    byte predecessors[2];   /* by shard */
    bool due;               /* a request, a wake-up or a patience timer will make it try again */
    bool prepared;          /* at the shard that is not its home */
    bool lost               /* its home has been told to end the round */
}

Transaction txn[COUNT];
byte started;

hidden byte i, j, shard, bags, obstacles, earlier, doomed;

#define HOME(t) SHARD_OF(txn[t].first)
#define NEXT_BAGS(t) (txn[t].bound == 0 -> txn[t].first : txn[t].second)
#define EARLY_STEPS(t) (txn[t].secondIsLate -> 1 : 2)
#define HAS_VOTES(t) (txn[t].holds == txn[t].sealed && (txn[t].predecessors[0] | txn[t].predecessors[1]) == 0)
#define MEETS(t, field, set) ((txn[t].field & (set)) != 0 -> BIT(t) : 0)
#define WHO(field, set) (MEETS(0, field, set) | MEETS(1, field, set) | MEETS(2, field, set))

/* Only the head of each bag's queue is woken. */
inline freed(some) {
    for (j : 0 .. 2) {
        if
        :: HAS(some & txn[0].queued, j) -> txn[0].due = true
        :: HAS(some & txn[1].queued & ~txn[0].queued, j) -> txn[1].due = true
        :: HAS(some & txn[2].queued & ~txn[0].queued & ~txn[1].queued, j) -> txn[2].due = true
        :: else
        fi
    }
    skip
}

inline resolve(t, s) {
    bags = (txn[t].holds | txn[t].queued) & BAGS_AT(s);
    txn[t].holds = txn[t].holds & ~bags;
    txn[t].sealed = txn[t].sealed & ~bags;
    txn[t].queued = txn[t].queued & ~bags;
    txn[t].predecessors[s] = 0;
    txn[t].prepared = txn[t].prepared && s == HOME(t);
#ifndef WITHOUT_WAKE_UP
    freed(bags)
#endif
}

/* Drops the branches in `doomed` at one shard, and those bound on top of them. */
inline abortDoomed(s) {
    for (i : 0 .. COUNT - 1) {
        if
        :: HAS(doomed, i) || (txn[i].predecessors[s] & doomed) != 0 ->
            doomed = doomed | BIT(i);
            txn[i].lost = true;
            resolve(i, s)
        :: else
        fi
    }
    skip
}

inline findObstacles(t) {
    bags = NEXT_BAGS(t);
    obstacles = 0;
    for (i : 0 .. COUNT - 1) {
        obstacles = obstacles | (i != t && (txn[i].holds & ~txn[i].sealed & bags) != 0 -> BIT(i) : 0)
    }
#ifndef WITHOUT_QUEUE_ORDER
    obstacles = obstacles | (WHO(queued, bags) & OLDER(t));
#endif
    earlier = WHO(holds, bags);
#ifndef WITHOUT_CHAINING_BY_RANK
    obstacles = (obstacles == 0 -> earlier & YOUNGER(t) : obstacles)
#endif
}

#ifdef WITHOUT_DISPLACEMENT
#define VICTIMS(t) 0
#else
#define VICTIMS(t) (obstacles & YOUNGER(t))
#endif

/* Patience only delays an attempt, and any attempt may come late here, so a younger holder is displaced at once. */
inline displaceYounger(t, s) {
    doomed = 0;
    for (i : 0 .. COUNT - 1) {
        if
        :: HAS(VICTIMS(t), i) && txn[i].prepared && s != HOME(i) ->
#ifdef WITHOUT_DISPLACING_PREPARED
            skip
#else
            txn[i].lost = true;
            doomed = doomed | WHO(predecessors[s], BIT(i))
#endif
        :: HAS(VICTIMS(t), i) && !(txn[i].prepared && s != HOME(i)) -> doomed = doomed | BIT(i)
        :: else
        fi
    }
    abortDoomed(s)
}

inline attempt(t) {
    txn[t].due = false;
    findObstacles(t);
    if
    :: obstacles != 0 ->
        txn[t].queued = bags;
        shard = SHARD_OF(bags);
        displaceYounger(t, shard)
    :: else ->
        txn[t].predecessors[SHARD_OF(bags)] = txn[t].predecessors[SHARD_OF(bags)] | earlier;
        txn[t].holds = txn[t].holds | bags;
        txn[t].bound++;
        txn[t].due = txn[t].bound < 2;
        bags = txn[t].queued;
        txn[t].queued = 0;
        freed(bags)
    fi
}

inline seal(t, s) {
    bags = txn[t].holds & ~txn[t].sealed & BAGS_AT(s);
    txn[t].sealed = txn[t].sealed | bags;
    freed(bags)
}

inline commit(t) {
    resolve(t, 0);
    resolve(t, 1);
    for (i : 0 .. COUNT - 1) {
        txn[i].predecessors[0] = txn[i].predecessors[0] & ~BIT(t);
        txn[i].predecessors[1] = txn[i].predecessors[1] & ~BIT(t)
    }
    txn[t].first = 0;
    txn[t].second = 0;
    txn[t].secondIsLate = false;
    txn[t].lost = false
}

/* The next round keeps its rank. */
inline startAgain(t) {
    doomed = BIT(t);
    abortDoomed(0);
    doomed = BIT(t);
    abortDoomed(1);
    txn[t].bound = 0;
    txn[t].lost = false;
    txn[t].due = true
}

#define MAY_ATTEMPT(t) (txn[t].due && !txn[t].lost && (txn[t].bound < EARLY_STEPS(t) || HAS_VOTES(t)))
#define MAY_SEAL(t, s) (txn[t].bound >= EARLY_STEPS(t) && (txn[t].holds & ~txn[t].sealed & BAGS_AT(s)) != 0)
#define AWAY(t) (txn[t].holds & BAGS_AT(1 - HOME(t)))
#define MAY_PREPARE(t) (!txn[t].prepared && !txn[t].lost && AWAY(t) != 0 && (AWAY(t) & ~txn[t].sealed) == 0 \
    && txn[t].predecessors[1 - HOME(t)] == 0)
/* Word that a prepared branch should give way may come too late. */
#define MAY_COMMIT(t) (txn[t].holds == (txn[t].first | txn[t].second) && HAS_VOTES(t) && (txn[t].prepared || AWAY(t) == 0))

inline script(t, a, b, late) {
    txn[t].first = a;
    txn[t].second = b;
    txn[t].secondIsLate = late;
    txn[t].due = true;
    started++
}

active [COUNT] proctype Run() {
    started == _pid;
    if
    :: d_step { script(_pid, X, Z, false) }
    :: d_step { script(_pid, Z, X, false) }
    :: d_step { script(_pid, X, Z, true) }
    :: d_step { script(_pid, Z, X, true) }
    :: d_step { script(_pid, X, Y, true) }
    :: d_step { script(_pid, Y, X, true) }
    :: d_step { script(_pid, Y, Z, true) }
    :: d_step { script(_pid, Z, X | Y, false) }
    :: d_step { script(_pid, X | Y, Z, true) }
    fi;
    started == COUNT;
    do
    :: d_step { MAY_ATTEMPT(_pid) -> attempt(_pid) }
    :: d_step { MAY_SEAL(_pid, 0) -> seal(_pid, 0) }
    :: d_step { MAY_SEAL(_pid, 1) -> seal(_pid, 1) }
    :: d_step { MAY_PREPARE(_pid) -> txn[_pid].prepared = true }
    :: d_step { txn[_pid].lost -> startAgain(_pid) }
    :: d_step { MAY_COMMIT(_pid) -> commit(_pid) }; skip; break
    od
}
