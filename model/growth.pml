/*
 * A group that grows from one voter, whose founder may start with any earlier disk (coordinator/GroupOutlook).
 *
 * Node 0 founds the group. The catalog then makes nodes 0 to 2 its holders, and that news spreads from disk to disk. A disk from
 * before the growth calls node 0 the only voter. It must not lead on that word once another member holds the grown group's log.
 * rejoin.pml has the group's life from then on.
 *
 * Each WITHOUT_ switch shows that its rule is needed. ./check turns them on one at a time.
 */

#ifndef NODES
#define NODES 5
#endif

#include "sets.pml"

#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define NEWCOMERS (BIT(1) | BIT(2))

byte informed;          /* the nodes whose directories name the new holders */
byte grown;             /* the nodes whose logs name more than one voter */
bool leads = true;      /* node 0 does */
byte heard;             /* by node 0, since its start */
byte heardInformed;
byte heardGrown;

#ifdef WITHOUT_NEWS_FIRST
#define MOST_OTHERS_KNOW true
#else
#define MOST_OTHERS_KNOW (COUNT(heardInformed) > (NODES - 1) / 2)
#endif
#ifdef WITHOUT_ASKING_MOST
#define HAS_ASKED_MOST true
#else
#define HAS_ASKED_MOST (COUNT(heard) + 1 > NODES / 2)
#endif
#ifdef WITHOUT_ASKING_HOLDERS
#define HAS_ASKED_HOLDERS true
#else
#define HAS_ASKED_HOLDERS (!HAS(informed, 0) || (heard & NEWCOMERS) == NEWCOMERS)
#endif

#define IS_BEHIND (heardGrown != 0 || heardInformed != 0 && !HAS(informed, 0))

inline start() {
    leads = false;
    heard = 0;
    heardInformed = 0;
    heardGrown = 0
}

active proctype Founder() {
    do
    :: ADD(informed, 0)
    :: d_step { leads && HAS(informed, 0) && MOST_OTHERS_KNOW -> ADD(grown, 0) }
    :: d_step { start() }
    :: d_step { start(); DROP(grown, 0) }
    :: d_step { start(); DROP(grown, 0); DROP(informed, 0) }
    :: d_step {
        !leads && !HAS(grown, 0) && !IS_BEHIND && HAS_ASKED_MOST && HAS_ASKED_HOLDERS ->
        assert(grown == 0);
        leads = true
    }
    od
}

active [NODES - 1] proctype Other() {
    do
    :: ADD(informed, _pid)
    :: d_step {
        ADD(heard, _pid);
        heardInformed = heardInformed | informed & BIT(_pid);
        heardGrown = heardGrown | grown & BIT(_pid)
    }
    :: d_step { leads && HAS(grown, 0) && HAS(informed & NEWCOMERS, _pid) -> ADD(grown, _pid) }
    od
}
