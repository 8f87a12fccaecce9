/*
 * Raft with disks that may forget: the rules for rejoining and recovery, which are Rouse's own (replication/Quorum, Boot).
 *
 * A member that starts is outside every ordinary quorum until it sees an entry committed that was made after its start.
 * A recovery quorum is one more than a majority, rejoined or not. No term may have two leaders, and no committed entry
 * may be lost, while at most one member at a time has an empty or old disk and has not rejoined since.
 *
 * A log is known by its last entry, since each term's leader adds to the log that it was elected with. Entries stay on
 * the wire for ever. Votes and acknowledgements reach their addressee at once, but it may use them at any later time, even
 * after their sender has lost its disk. A leader writes its own disk as a follower does.
 *
 * Each WITHOUT_ switch shows that its rule is needed, and gains nothing that can be measured. It is off because the model then
 * fails. ./check turns them on one at a time; do so to read a counterexample. See journal/decisions/testing/protocol-model.md.
 */

#ifndef MEMBERS
#define MEMBERS 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef RESTARTS
#define RESTARTS 2      /* of single members, beside one power cut of all */
#endif
#ifndef BLACKOUTS
#define BLACKOUTS 1
#endif
#ifndef CANDIDATES
#define CANDIDATES MEMBERS
#endif
#define ENTRIES 2       /* a term */

#include "sets.pml"

#define ALL BELOW(MEMBERS)
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY (MEMBERS / 2 + 1)
#ifdef WITHOUT_LARGER_QUORUM
#define RECOVERY MAJORITY
#else
#define RECOVERY (MAJORITY + 1)
#endif

/* Entries are numbered so that a newer log ends in a higher one. The empty log ends in 0. */
#define ENTRY(t, k) ((t - 1) * ENTRIES + k)
#define TERM_OF(e) ((e + ENTRIES - 1) / ENTRIES)
#define FIRST ENTRY(1, 1)

typedef Member {
    byte term;
    bool voted;
    byte last;
    bool leads;
    bool recovering;
    /* Who has voted for it or, once it leads, has acknowledged its newest entry; and who of them had rejoined. */
    byte backers;
    byte rejoinedBackers
}

Member member[MEMBERS];
byte rejoined = ALL;
byte forgetful;                         /* lost a disk, and has not rejoined since */
byte restarts, blackouts;

byte newest[TERMS + 1];                 /* by term: its leader's last entry, or 0 if it never had a leader */
byte committed[TERMS + 1];              /* by term: the last entry that its leader committed */
byte log[TERMS * ENTRIES + 1];          /* by entry: the set of entries up to it */
byte records[TERMS * ENTRIES + 1];      /* by entry: the members whose present life began before it was made */

hidden byte i, e, base;

#define ME member[m]

inline stepDown(m) {
    ME.leads = false;
    ME.recovering = false;
    ME.backers = 0;
    ME.rejoinedBackers = 0
}

inline enterTerm(m, t) {
    if
    :: t > ME.term -> ME.term = t; ME.voted = false; stepDown(m)
    :: else
    fi
}

#ifdef WITHOUT_REJOINED_VOTES
#define VOTE_COUNTS(m) true
#else
#define VOTE_COUNTS(m) HAS(rejoined, m)
#endif
#ifdef WITHOUT_REJOINED_ACKS
#define ACK_COUNTS(m) true
#else
#define ACK_COUNTS(m) HAS(rejoined, m)
#endif

inline back(backer, backed, counts) {
    ADD(member[backed].backers, backer);
    member[backed].rejoinedBackers = member[backed].rejoinedBackers | (counts -> BIT(backer) : 0)
}

/* ---- Elections ---- */

inline stand(m) {
    e = ME.term + 1;
    enterTerm(m, e);
    ME.voted = true;
    back(m, m, VOTE_COUNTS(m))
}

#define IS_CANDIDATE(c) (!member[c].leads && member[c].backers != 0)
#define MAY_VOTE(m, c) (IS_CANDIDATE(c) && member[c].last >= ME.last && (member[c].term > ME.term || member[c].term == ME.term && !ME.voted))

inline vote(m, c) {
    e = member[c].term;
    enterTerm(m, e);
    ME.voted = true;
    back(m, c, VOTE_COUNTS(m))
}

#define HAS_ORDINARY(m) (COUNT(ME.rejoinedBackers) >= MAJORITY)
#define HAS_RECOVERY(m) (COUNT(ME.backers) >= RECOVERY)

inline append(m) {
    e = (newest[ME.term] == 0 -> ENTRY(ME.term, 1) : newest[ME.term] + 1);
    log[e] = log[base] | BIT(e);
    records[e] = ALL;
    newest[ME.term] = e;
    ME.backers = 0;
    ME.rejoinedBackers = 0
}

inline win(m) {
    assert(newest[ME.term] == 0);
    for (i : 1 .. ME.term) { assert(committed[i] == 0 || HAS(log[ME.last], committed[i])) }
    ME.leads = true;
    ME.recovering = !HAS_ORDINARY(m);
    base = ME.last;
    append(m)
}

/* ---- The log ---- */

#define MAY_COPY(m, t) (newest[t] != 0 && t >= ME.term)

inline copy(m, t) {
    enterTerm(m, t);
    if
    :: !ME.leads -> stepDown(m)
    :: else
    fi;
    ME.last = newest[t];
    for (i : 0 .. MEMBERS - 1) {
        if
        :: member[i].leads && member[i].term == t -> back(m, i, ACK_COUNTS(m))
        :: else
        fi
    }
    skip
}

#define MAY_COMMIT(m) (ME.leads && committed[ME.term] != newest[ME.term] && (HAS_ORDINARY(m) || ME.recovering && HAS_RECOVERY(m)))

inline commit(m) {
    e = newest[ME.term];
    committed[ME.term] = e;
    for (i : ME.term + 1 .. TERMS) { assert(newest[i] == 0 || HAS(log[newest[i]], e)) }
    skip
}

/* ---- Starting and rejoining ---- */

#ifdef WITHOUT_RECORD_COMMITTED
#define RECORD(m) ME.last
#else
#define RECORD(m) committed[ME.term]
#endif
#define MAY_REJOIN(m) (!HAS(rejoined, m) && HAS(records[RECORD(m)], m) && HAS(log[ME.last], RECORD(m)))

inline rejoin(m) {
    ADD(rejoined, m);
#ifndef WITHOUT_SPENT_VOTE
    ME.voted = true;
#endif
    DROP(forgetful, m)
}

inline start(m) {
    stepDown(m);
#ifndef WITHOUT_FRESH_RECORD
    for (i : 1 .. TERMS * ENTRIES) { DROP(records[i], m) }
#endif
    DROP(rejoined, m)
}

#ifdef WITHOUT_ONE_BAD_DISK
#define MAY_FORGET(m) true
#else
#define MAY_FORGET(m) ((forgetful & ~BIT(m)) == 0)
#endif

inline startFrom(m, entry) {
    restarts++;
    start(m);
    ADD(forgetful, m);
    ME.last = entry;
    ME.term = TERM_OF(entry);
    ME.voted = false
}

proctype Life(byte m) {
    do
    :: d_step { m < CANDIDATES && ME.term < TERMS -> stand(m) }
    :: d_step { MAY_VOTE(m, 0) -> vote(m, 0) }
    :: d_step { MAY_VOTE(m, 1) -> vote(m, 1) }
    :: d_step { MAY_VOTE(m, 2) -> vote(m, 2) }
    :: d_step { IS_CANDIDATE(m) && (HAS_ORDINARY(m) || HAS_RECOVERY(m)) -> win(m) }
    :: d_step { ME.leads && newest[ME.term] < ENTRY(ME.term, ENTRIES) -> base = newest[ME.term]; append(m) }
    :: d_step { MAY_COPY(m, 1) -> copy(m, 1) }
    :: d_step { MAY_COPY(m, 2) -> copy(m, 2) }
#if TERMS > 2
    :: d_step { MAY_COPY(m, 3) -> copy(m, 3) }
#endif
    :: d_step { MAY_COMMIT(m) -> commit(m) }
    :: d_step { MAY_REJOIN(m) -> rejoin(m) }
    :: d_step { restarts < RESTARTS -> restarts++; start(m) }
    :: d_step { restarts < RESTARTS && MAY_FORGET(m) -> startFrom(m, FIRST) }
    :: d_step { restarts < RESTARTS && MAY_FORGET(m) -> startFrom(m, 0) }
    od
}

proctype Mains() {
    byte m;
    do
    :: d_step {
        blackouts < BLACKOUTS ->
        blackouts++;
        for (m : 0 .. MEMBERS - 1) { start(m) }
        m = 0
    }
    od
}

#if TERMS > 3 || CANDIDATES > 3
#error "Life is written out for three terms and three candidates at most"
#endif

/* Member 0 leads term 1, and all have its first entry. */
init {
    byte m;
    atomic {
        newest[1] = FIRST;
        committed[1] = FIRST;
        log[FIRST] = BIT(FIRST);
        records[FIRST] = ALL;
        member[0].leads = true;
        for (m : 0 .. MEMBERS - 1) {
            ME.term = 1;
            ME.voted = true;
            ME.last = FIRST;
            run Life(m)
        }
        run Mains()
    }
}
